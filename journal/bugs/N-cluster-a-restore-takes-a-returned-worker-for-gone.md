# N-cluster-a-restore-takes-a-returned-worker-for-gone: After a restore, one machine acknowledged an order by itself

**State:** fixed. **Against:** P16.

**Found by.** The author of the fix of [a drain after a restore](N-cluster-a-restore-drains-a-wanted-worker.md).

**How it showed.** The backup had one of three workers as drained. It had returned since, and another had left. After the restore it could not
reach the catalog, and then died. The last worker acknowledged a `cancel` that only its own disk had.

**Cause.** A recovery marked the members that had gone, but left it to one that had returned to take its own mark off. Until then the
other counted one machine, and a cluster of one machine needs only one copy.

**Fix.** The recovery takes the mark off each member whose standing is no longer `Gone`.

**Test.** `tests/faults/test_evidence.py::test_nor_does_it_take_that_worker_for_gone_and_make_do_with_one_machine`.

**Cost.** Three calls to the catalog and a new roster in a recovery, for each such member.

**Attempts that failed.** To do so only while the catalog still has the old standing. A worker may raise that before it notices the restart.
