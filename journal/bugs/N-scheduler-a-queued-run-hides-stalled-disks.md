# N: A queued run did not say that too few disks answer

**State:** fixed. **Against:** P41.

**How it showed.** In the scene `spilling`, with the seed 279802 at 66be8e8, the disks of all workers but one stalled for 22 s. The run that
was at work paused with the true reason after 6 s. One that waited behind it stayed `queued`, and spoke only of memory, so the checker failed the
scene. It did lack that memory, and began once the disks were back. No row was wrong.

**Cause.** Only a run that has workers watched for stalled disks (`coordinator/src/stalled_disks.rs`). One in the queue leaves it only if no
second machine answers (`queue_unless_alone` in `coordinator/src/offer.rs`).

**Fix.** While any run waits, the scheduler takes the same look as a coordinator (`cluster/src/sound_disks.rs`), and sends the result with
the places. A run that has a place is then shown as paused, with that reason. Nothing is written, and admission is as it was, so the run keeps its place.

**Test.** `test_a_queued_run_names_the_stalled_disks_too`, in `tests/faults/test_stalled_disks.py`, with the scheduler's own disk sound and stalled.

**Cost.** One call a second while there is a queue, however long that is. More workers are asked only if a disk has stalled, and only until two are
sound. The place is not shown during the pause. The scheduler's reply has another field.

**Attempts that failed.** None.
