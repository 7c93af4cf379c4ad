# N: A run whose turn comes stops naming the stalled disks for a second or two

**State:** open. **Against:** P44, P45.

**How it showed.** In the scene `wide` of [the check of 48ad35cb](../checking-the-promises.md#commit-48ad35cb), the disks of all machines but one stalled for 25 s.
Two runs in the queue named them after 6 s. After 14 s the run before them had had its turn. They then said `looking for workers`, and `running` with no
reason, though nothing could be saved. Within 2 s both had paused again, with the true reason. No row is lost or wrong. The build of 149804f does the same.

**Cause.** [The scheduler's look at the disks](N-scheduler-a-queued-run-hides-stalled-disks.md) is shown only while a run has a place in the queue. A new epoch
begins with no reason, and takes its own first look after a second (`watch` in coordinator/src/stalled_disks.rs). With full disks there is a like gap, until the first save fails.

**Fix.** None yet. The scheduler could hand its reason on with the run's turn, to be shown until the epoch has looked.

**Test.** `tests/faults/test_stalled_disks.py::test_a_run_whose_turn_comes_still_names_the_stalled_disks` is expected to fail, and did in ten runs of ten.

**Attempts.** None. It was found after the last change to the engine.
