# N: In a small fleet, the last machine could take over 10 s to name an outage

**State:** fixed. **Against:** P41.

**How it showed.** In one seed of 120 of the simulator's story `cut_off_last_machine`. Five of six machines lost their power. The last had no part in the run,
which still said `running` 10 s later.

**Cause.** It waited 4 s for the silent coordinator, and only then called the others, which took 4 s more.

**Fix.** Once a coordinator has been silent for a second, the others are called beside it (`look_around_during` in `coordinator/src/reconciler.rs`).

**Test.** That story, whose seed 3057000010 failed.

**Cost.** A few more calls while a coordinator is silent, in fleets of up to eight workers.

**Attempts that failed.** None.
