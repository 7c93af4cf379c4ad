# N: An output folder mixed a run with its restored or copied self

**State:** fixed.

**Found by.** The first independent check of the operator's tools.

**How it showed.** `results` added a restored run's versions 6 to 8 to the original's other versions 3 to 5.

**Cause.** The folder knew its run by the uid alone. A first fix noted the cluster's identity, which a copy shares, and believed a folder that named none.

**Fix.** The folder notes the cluster and, for a copy, its site, which comes with each page. Unless both are the same, `results` and `run` fetch all again, and carry on only if the folder's rows are the same.

**Test.** In `tests/test_backup_commits.py`, `test_a_restored_run_carries_on_in_an_output_folder_only_after_the_same_rows` and `test_nor_does_a_copy_of_the_cluster_carry_on_after_other_rows`.

**Cost.** One more download after a restore, a copy, a move of the catalog or the upgrade from a42355aa. Another cluster's folder with versions that `retain` has removed is refused.

**Left.** Of a folder that a42355aa wrote, only the versions that the run still has can be compared. A copy at the very same addresses is [K11](R2-K11-a-copy-changed-its-original.md).
