# N: A write that was given up left a deleted run's record on a disk

**State:** fixed. **Against:** P54.

**How it showed.** In one seed of the simulator, a worker's disk stalled during its first write of a run's record. The worker gave the write up,
and it landed later. The run was deleted, and that disk kept the live record for good.

**Cause.** A worker writes a tombstone over the records that it has. It knew of none, as no write had succeeded.

**Fix.** A write that was tried counts too (`has_older` in `cluster/src/kept.rs`).

**Test.** `a_first_write_that_has_failed_may_have_left_a_record`, in that file.

**Cost.** A worker may write a tombstone where it had no record.

**Attempts that failed.** None.
