# A follower did not wait for a restored run

**State:** fixed.

**Found by:** the independent check of the connectors under faults.

**How it showed.** Right after a restore, `results --follow` refused its own folder, as if the cluster had other rows.

**Cause.** The comparison of a folder with another cluster took a run that had not come as far for one that differs.

**Fix.** A follower waits until the run has the folder's versions, or has ended. Without `--follow`, the refusal says what is missing.

**Test.** `tests/test_backup_commits.py::test_a_follower_waits_until_a_restored_run_has_come_as_far_as_its_folder`.

**Cost.** None. A folder with versions that `retain` has let go cannot be compared, and is refused with that reason.

**Attempts that failed.** The first fix also waited for an unrelated run of the same id, as its review showed: `test_but_not_for_another_run_of_that_id`.
