# H10: A run that lacked room stays paused when its workers return

**State:** fixed. **Against:** P43, P46.

**How it showed.** A run pauses for lack of room when most of its workers die. They all come back, and it stays paused
for ever. A run saves versions on eight workers of 512 MiB. Six are killed, and the run rightly pauses with `too little
room`, as it does not fit the other two. The six are started again. The run never goes on, although the cluster is just
what it was. The control: `baton resume` makes it go on at once. All settings are the default ones.

**Cause.** The pause noted the memory of all listed members, the dead ones included, and ended only if that sum grew.

**Fix.** A pause now has a condition in the run's record (`protocol/src/pause.rs`), which every worker's reconciler has checked
(`coordinator/src/pauses.rs`). For a lack of room it has the memory of the epoch's own workers. The run goes on once the workers
that an epoch would get have more. A run that was given few workers because the fleet was crowded is first tried on all that it wants.

The same check ends a pause for full disks if such a worker no longer answers. That pause used to last for ever.

**Test.** `tests/faults/test_pauses.py::test_a_run_that_lacked_room_goes_on_when_its_workers_return`, and
`tests/faults/test_disks.py::test_a_run_that_has_paused_for_full_disks_goes_on_when_those_workers_die`.

**Cost.** The run's record has changed. The run goes on 5 s after its condition holds, and twice as late after each attempt that saves
nothing. While a worker that it wants is down, its workers are called in each round of a reconciler. A run that has all the
workers it wants is no longer tried again just because another machine joins.
