# N-cluster-a-drain-goes-by-entries-from-a-backup: Just after a restore, a drain was dropped or left one machine

**State:** fixed. **Against:** P43, P56.

**Found by.** An independent tester of the fixes of [a wanted worker that was drained](N-cluster-a-restore-drains-a-wanted-worker.md), which caused
the first case, and of [a drain that counted on a restored list](N-cluster-a-drain-counts-on-a-restored-list.md).

**How it showed.** A worker had restarted since the backup. Just after the restore, `drain --no-wait` said that it was draining, but it never did.
Or one of three had drained since the backup and still ran, and the drain of a second was accepted.

**Cause.** A recovery leaves it to each worker to renew its own entry. Until then a drain marked the entry of an earlier process, or counted on
one that lacked its mark.

**Fix.** A drain asks its worker which process it is, and renews the entry first. It also asks the others whether they drain, until two machines
have said that they stay.

**Test.** In `tests/faults/test_evidence.py`: `test_a_drain_holds_although_a_restored_catalog_lists_an_earlier_process` and
`test_nor_on_one_that_has_begun_to_drain_since`.

**Cost.** A new call between workers. A drain takes up to 2 s longer to begin if a worker is silent, whose entry is
[then believed](N-cluster-a-drain-of-a-silent-worker-after-a-restore.md).

**Attempts that failed.** None.
