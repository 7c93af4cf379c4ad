# N: A run whose turn comes stops naming the stalled disks for a second or two

**State:** fixed. **Against:** P44, P45.

**Found by.** The independent check of the promises at 48ad35cb.

**How it showed.** In the scene `wide` of [the check of 48ad35cb](../checking-the-promises.md#commit-48ad35cb), the disks of all machines but one stalled for 25 s.
Two runs in the queue named them after 6 s. After 14 s the run before them had had its turn. They then said `looking for workers`, and `running` with no
reason, though nothing could be saved. Within 2 s both had paused again, with the true reason. No row is lost or wrong. The build of 149804f does the same.

**Cause.** [The scheduler's look at the disks](N-scheduler-a-queued-run-hides-stalled-disks.md) is shown only while a run has a place in the queue. A new epoch
begins with no reason, and takes its own first look after a second (`watch` in coordinator/src/stalled_disks.rs).

**Fix.** A scheduler that has found too few disks goes on looking after the queue is empty, and its reason is shown for every queued run, with a place
or without. A coordinator that has met a stalled disk while it gathered its workers looks before it claims the epoch (`first_look`), so the claim
itself has the reason.

Full disks are as before. They are found only by a write, so a queued run does not name them, and is `running` until its first save fails.
The check of 149804f judged that to be no breach.

**Test.** `tests/faults/test_stalled_disks.py::test_a_run_whose_turn_comes_still_names_the_stalled_disks`, which fails without the fix.

**Cost.** None while disks answer. An epoch that has a worker with a stalled disk may begin a second or two later. A new run may be shown as paused
for as long after the disks are back.

**Attempts that failed.** None.
