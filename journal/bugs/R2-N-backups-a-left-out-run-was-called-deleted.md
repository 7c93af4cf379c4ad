# N: An older backup called a left-out run deleted

**State:** fixed. The case under Cost is open, and no fix is possible.

**Found by.** The review of the fix for B6.

**How it showed.** After a backup of a42355aa had left a run out, `restore --backup 1` succeeded without adding it.

**Cause.** A run that the newer backup did not name counted as deleted, though format 1 does not name what it leaves out.

**Fix.** Only a backup that lists the uids of all its cluster's runs rules one out.

**Test.** `tests/faults/test_backup_histories.py::test_a_run_that_the_release_before_left_out_of_a_backup_comes_from_an_older_one`.
Its case with a deleted run is expected to fail.

**Cost.** After a backup of format 1, an older one also adds the runs that were deleted in between. Nothing that is stored tells the two apart.
