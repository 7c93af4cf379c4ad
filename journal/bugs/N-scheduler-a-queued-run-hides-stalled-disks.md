# N: A queued run does not say that too few disks answer

**State:** open. **Against:** P41.

**How it showed.** In the scene `spilling`, with the seed 279802 at 66be8e8, the disks of all workers but one stalled for 22 s. The run that
was at work paused with the true reason after 6 s. One that waited behind it stayed `queued`, and spoke only of memory, so the checker failed the
scene. It did lack that memory, and began once the disks were back. No row was wrong.

**Cause.** Only a run that has workers watches for stalled disks (`coordinator/src/stalled_disks.rs`). One in the queue leaves it only if no
second machine answers (`queue_unless_alone` in `coordinator/src/offer.rs`).

**Fix.** None yet. It could leave the queue in the same way, and must then stay paused until two disks answer.

**Test.** `test_a_queued_run_names_the_stalled_disks_too`, in `tests/faults/test_stalled_disks.py`, is expected to fail.

**Cost.** None.

**Attempts that failed.** None was made. It was found too late to test a change to the queue.
