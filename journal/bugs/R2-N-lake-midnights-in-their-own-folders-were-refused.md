# Midnights in the folders of their own days were refused

**State:** fixed.

**Found by** the review of the fix for [a coarser partition value](R2-N-lake-a-partition-replaced-exact-values.md).

**How it showed.** pandas stores dates as timestamps. Its `day=2026-01-01/a.parquet` was refused, though file and folder agreed and the workflow never read `day`.
After an upgrade, a run that refreshed the folder paused.

**Cause.** The survey refused by the column's type alone.

**Fix.** [The values are compared](R2-N-lake-a-folder-shadowed-its-files-column.md), and only a workflow that reads a column in which they differ is refused.

**Test.** `tests/lake/test_partitions.py`: `test_midnights_in_the_folders_of_their_days_are_read` and `test_timestamps_that_differ_from_their_folder_stop_only_a_run_that_reads_them`.

**Cost.** That of the comparison.
