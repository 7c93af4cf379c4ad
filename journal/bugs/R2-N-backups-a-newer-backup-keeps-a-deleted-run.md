# A newer backup of a42355aa's keeps a run that an older one has brought

**State:** open.

**Found by:** the review of the fixes of the guards.

**How it showed.** A run was deleted between two backups. After a restore of the first and then the second, it was there, without a word.

**Cause.** Such a backup has no uids, and does not say whether a run that it lacks was deleted or left out. `is_silent_on` is asked only in the other
order.

**Fix.** None has been tried.

**Test.** `tests/faults/test_backup_histories.py::test_the_newer_of_its_backups_names_a_run_that_was_deleted_after_the_older` is expected to fail.

**Cost.** None yet.
