# N: After a restart of all nodes, a worker with a new disk called each retired worker in turn

**State:** fixed. **Against:** P24, P44.

**Found by.** An independent tester of the fix for [workers that had left](N-cluster-departed-workers-still-count.md).

**How it showed.** Three workers were up. 24 others had died and been retired; their names came first and their machines were silent. All nodes restarted,
one worker with an empty disk. In 4 of 9 restarts a client that asked it first had no answer for 30 s. Nothing was lost.

**Cause.** A worker leaves a recovery's calls to the first before it that has not left. It learns who has retired from its disk, or from the catalog after
the recovery. With a new disk it knew of none, and waited some seconds for each.

**Fix.** After the first call that fails, `Recovery::delegate` reads the catalog's standings, and passes over those that are retired there. It does not keep
them, as the catalog cannot be believed yet. If they are wrong, one more worker makes the calls, which does no harm.

**Test.** `test_a_worker_with_a_new_disk_does_not_leave_the_recovery_to_each_retired_one_in_turn` in `tests/faults/test_large_fleet.py`.

**Cost.** One more read of the catalog for each try in which a call fails. The worker still waits for the first retired name, for at most 5 s a try. If the catalog
has lost the standings but has the names, it still waits for each.

**Attempts that failed.** None.
