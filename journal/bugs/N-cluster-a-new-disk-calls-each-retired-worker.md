# N: After a restart of all nodes, a worker with a new disk calls each retired worker in turn

**State:** fixed. **Against:** P24, P44.

**Found by.** An independent tester of the fix for [workers that had left](N-cluster-departed-workers-still-count.md).

**How it showed.** Three workers were up. 24 others had died and been retired; their names came first and their machines were silent. All nodes restarted,
one worker with an empty disk. In 4 of 9 restarts a client that asked it first had no answer for 30 s. Nothing was lost.

**Cause.** A worker leaves a recovery's calls to the first before it that has not left. It learns who has retired from its disk, or from the catalog after
the recovery. With a new disk it knew of none, and waited some seconds for each.

**Fix.** None. Ask another worker meanwhile.

**Test.** `test_a_worker_with_a_new_disk_does_not_leave_the_recovery_to_each_retired_one_in_turn` in `tests/faults/test_large_fleet.py` is expected to fail.

**Cost.** None.

**Attempts that failed.** In 8f4de524, `Recovery::delegate` read the catalog's standings after a failed call, and passed over those that had retired. That test passed, and an
independent tester found no fault. But the simulator's seed 192, which CI plays, then ended in [another wait](N-cluster-newcomers-wait-for-one-of-two-machines.md).
The fix seems only to have changed that seed's history. There was no time to mend the wait, so the fix was undone.

**Since [the mirrors](../replacing-the-catalog.md).** Workers report through the catalog, and call no one. The rest of this page is from before them.
