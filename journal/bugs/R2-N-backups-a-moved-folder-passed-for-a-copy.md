# N: A moved folder passed for a copy

**State:** fixed.

**Found by.** The review of the fix for K11.

**How it showed.** With a link or an empty folder left at the old path, `baton up` took new ports. So delivery was held, and the place of the backups
was refused.

**Cause.** Whatever was at the old path counted as the original.

**Fix.** Only another folder with a `cluster.json` does.

**Test.** `tests/test_backup_commits.py::test_a_moved_folder_is_no_copy_for_what_it_leaves_behind`.

**Cost.** A copy that is started while its original's disk is not mounted counts as moved.
