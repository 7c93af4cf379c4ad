# N-cluster-a-drain-counts-on-a-restored-list: A drain counted on a machine that only a restored catalog still had

**State:** fixed. **Against:** P43, P56.

**Found by.** The author of the fix of [a drain after a restore](N-cluster-a-restore-drains-a-wanted-worker.md).

**How it showed.** One of three workers was drained after the backup. While the recovery waited, an open cluster accepted the drain of a
second, which leaves one machine.

**Cause.** The check that two machines stay read the list of a catalog that could not be believed yet.

**Fix.** A drain waits for the recovery, as it already did on a secured cluster.

**Test.** `tests/faults/test_evidence.py::test_a_drain_does_not_count_on_a_machine_that_only_a_restored_catalog_has`.

**Cost.** No drain begins during a recovery. None could end during one.

**Attempts that failed.** None.
