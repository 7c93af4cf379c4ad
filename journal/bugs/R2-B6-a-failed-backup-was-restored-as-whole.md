# B6: A backup that had failed was restored as if it were whole

**State:** fixed.

**Found by.** The round's opening check of backups.

**How it showed.** A backup left a run out and failed. `restore` chose it, and succeeded without that run.

**Cause.** The list of runs did not record the failures.

**Fix.** It does, in format 2. `restore` names those runs and fails, and an older backup then adds them. `--keep` does not count such a backup.

**Test.** `tests/test_backup_commits.py::test_a_run_that_a_backup_left_out_is_named_by_the_restore_and_comes_from_an_older_one`,
`tests/test_backup_commits.py::test_a_backup_of_format_1_is_restored_whole`.

**Cost.** a42355aa refuses format 2. What its own backups have left out is recorded nowhere.
