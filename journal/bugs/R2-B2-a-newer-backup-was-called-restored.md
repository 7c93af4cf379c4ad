# B2: A newer backup was called restored over an older one

**State:** fixed.

**Found by.** The round's opening check of backups.

**How it showed.** `restore` of backup 2, after backup 1, said "1 run restored", and left the run without an acknowledged amendment.

**Cause.** Any run with the same uid passed for restored.

**Fix.** The catalog notes the `sequence` of each record that it takes over, and a later record fails by name. It also notes the newest backup that
was begun. An older one then adds only the runs that the newer names, and a newer one fails while the cluster has a run that was deleted in between.

**Test.** `tests/test_backup_commits.py::test_a_newer_backup_is_not_called_restored_over_an_older_one`, `tests/faults/test_backup_histories.py`.

**Cost.** One more confirmed write, and one small key, for each restored run.

**Rejected.** Counts of versions and orders do not do, as the restored run gets orders of its own. To resume only the very same backup would leave no
way to add a run that it lacks.
