# N: An older backup brought a deleted run back under a reused id

**State:** fixed.

**Found by.** The review of the fix for B2 and B6.

**How it showed.** The newest backup lacked `nightly`. The advised `restore --backup` gave the rows of an earlier, deleted run with that id.

**Cause.** Backups were compared by ids alone.

**Fix.** A backup lists each run's uid, also of one that it leaves out, and those are compared.

**Test.** `tests/test_backup_commits.py::test_an_older_backup_brings_no_deleted_run_back_for_a_later_one_with_its_id`.

**Cost.** The list of runs is twice as long.
