# A newer backup of a42355aa's keeps a run that an older one has brought

**State:** fixed.

**Found by:** the review of the fixes of the guards.

**How it showed.** A run was deleted between two backups. After a restore of the first and then the second, it was there, without a word.

**Cause.** Such a backup has no uids, and does not say whether a run that it lacks was deleted or left out. `is_silent_on` is asked only in the other
order.

**Fix.** The restore of the newer backup changes nothing, and names each such run, until it is deleted in the new cluster or kept with `--add`
(`backup/src/restore.rs`). It deletes none itself, as a run that was left out has no other copy. If the id was used again, the uid in the run's own
blob shows that the first was deleted. A run that was submitted to the new cluster is not named.

**Test.** `tests/faults/test_backup_histories.py::test_the_newer_of_its_backups_names_a_run_that_was_deleted_after_the_older`.

**Cost.** Such a restore reads the lists of the earlier backups, and the blob of each run that has changed.
