# N: An output folder mixed a run with its restored self

**State:** fixed for a restore; open for the two cases at the end.

**Found by.** The first independent check of the operator's tools.

**How it showed.** `results` added a restored run's versions 6 to 8 to the original's other versions 3 to 5.

**Cause.** The folder knew its run by the uid alone.

**Fix.** It also notes the cluster. With another, `results` fetches all again, and carries on only if the folder's rows are the same.

**Test.** `tests/test_backup_commits.py::test_a_restored_run_carries_on_in_an_output_folder_only_after_the_same_rows`.

**Cost.** One more download after a restore. A folder with versions that `retain` has removed is refused.

**Left.** A folder that only a42355aa has written to names no cluster, and clients know a copy of a cluster's folders by its original's identity.
Neither is compared.
