# N: An older backup called a left-out run deleted

**State:** fixed.

**Found by.** The review of the fix for B6.

**How it showed.** After a backup of a42355aa had left a run out, `restore --backup 1` succeeded without adding it.

**Cause.** A run that the newer backup did not name counted as deleted, though format 1 does not name what it leaves out.

**Fix.** Only a backup that lists the uids of all its cluster's runs rules one out. Nothing in format 1 tells a deleted run from a left-out one, so the restore
adds neither: it fails, and names them. `--add` then says which were left out.

**Test.** `tests/faults/test_backup_histories.py::test_a_run_that_the_release_before_left_out_of_a_backup_comes_from_an_older_one`.

**Cost.** After a backup of format 1, the operator must name the runs to take from an older one.

**An attempt that failed.** To add them all brought deleted runs back.
