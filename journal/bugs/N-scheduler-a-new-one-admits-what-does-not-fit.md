# N: A new scheduler admits a queued small run that does not fit

**State:** fixed. **Against:** P79.

**How it showed.** On a loaded host, `test_what_does_not_fit_is_queued_in_turns_and_the_queue_outlives_its_scheduler` failed once. 40 ms
after the scheduler was killed, a run that was queued for memory began beside the run that had that memory.

**Cause.** A new scheduler knows nothing, so it admits nothing for 1.2 s, in which every coordinator renews its reservation. Small runs
were exempt. A queued run reaches the new scheduler about 10 ms after the old one dies, and a coordinator at its next epoch or renewal.
The first to come won. Also, a scheduler did not take a run that had waited under 250 ms as a sign that it was new.

**Fix.** A small run that arrived before the new scheduler took over waits as a large one does. Any application but a run's first
tells a scheduler that it is new.

**Test.** `a_queued_small_run_that_reaches_a_new_scheduler_first_stays_queued` in `crates/protocol/src/admission/tests.rs`. Both runs ran before.

**Cost.** A small run that was queued at a scheduler that fails, or that first applied to a dead one, may begin up to 1.5 s later. One
that goes straight to the new scheduler [has since been made to wait too](N-scheduler-a-fresh-small-run-is-one-too-many.md).
