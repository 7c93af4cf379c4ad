# R2-K4: False statistics prune rows that match

**State:** fixed as far as anything that is read shows it; the rest is no fault, as DuckDB and pyarrow give the same.

**Found by** the round's opening check of the known issues.

**How it showed.** With a minimum that was too high, a count was 1,000 for 1,200.

**Cause.** Statistics were believed.

**Fix.**

- Statistics that are damaged on a minority of the machines are [outvoted](R2-A8-a-bad-bit-in-a-tables-file-changed-the-answer.md).
- In a folder, a table's log excludes no file whose own footer lets rows pass.
- If statistics have excluded anything of an input, each value that is read of the filter's columns is compared with its row group's statistics, and one that
  contradicts them fails the run. So a writer that errs throughout is found out. The cache names say whether a column was compared, so a warm run fails too.

**What cannot be checked.** If only the excluded rows contradict their statistics, then all bytes that the run reads are those of a sound input with another
answer. Only reading the excluded rows could tell, which is not to prune. In a bucket a log is not compared with footers, as that takes a request for each excluded file.

**Test.** In `tests/lake/test_trust.py`, `test_false_statistics_in_what_is_read_stop_a_run_that_was_pruned_by_them` and
`test_false_statistics_in_a_log_exclude_no_file_whose_footer_knows_better`. `test_false_statistics_in_nothing_but_what_they_exclude_are_believed` shows the rest.

**Cost.** One pass over the filter's columns as they are decoded, and in a folder a footer for each file that a log excludes. Neither was measured. Those columns are
cached apart from those of runs that prune nothing. To compare every column would have been simpler, but would fail runs that never rely on the false statistics.
