# N-cluster-a-drain-of-a-silent-worker-after-a-restore: After a restore, a drain believes the old entry of a silent worker

**State:** fixed. **Against:** P43, P56.

**Found by.** An independent tester. It is what is left of [a drain that went by entries from a backup](N-cluster-a-drain-goes-by-entries-from-a-backup.md).

**How it showed.** A worker had restarted since the backup, and was frozen from the restore on. `drain --no-wait` said that it was draining. When
it woke it went on working. A `drain` that waits asks again, and no worker is called drained that is not. By reading, a worker that has drained since
the backup, and falls silent after the recovery has heard it, is likewise counted on to stay.

**Cause.** Only the worker knows that its entry is old, and it has neither answered nor reached the catalog since.

**Fix.** None. Use `drain` without `--no-wait`.

**Test.** The case `silent` of `tests/faults/test_evidence.py::test_a_drain_holds_although_a_restored_catalog_lists_an_earlier_process`, which is
expected to fail.

**Attempts that failed.** To let any process obey the mark [drains workers that are wanted](N-cluster-a-restore-drains-a-wanted-worker.md), which is
worse. To refuse the drain of every silent worker was not built, as it would refuse those without any restore too.

**Since [the mirrors](../replacing-the-catalog.md).** A drain is confirmed, and an opening lists each worker that it has not heard as that was last confirmed. The rest of this page is from before them.
