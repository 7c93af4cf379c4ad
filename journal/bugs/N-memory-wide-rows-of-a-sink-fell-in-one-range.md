# N: A sink's few wide rows fell into one range, and paused the run

**State:** fixed. **Against:** P48.

**How it showed.** A sink had 2,000,000 short rows, and 40,000 of 10 kB that sort together. On two workers with 512 MiB every plan was paused
with `too little room`, however the files were split. The wide rows alone finish.

**Cause.** The number of ranges follows a sink's bytes, but each range got as many rows. So one had nearly all the bytes, and a range is
sorted in memory.

**Fix.** In the [last plan that a run tries](N-memory-one-batch-makes-too-much-for-a-step.md), each row of the sample counts by its size
(`runtime/executor/sink/lead.rs`). The other plans cut their ranges as before.

**Test.** `test_a_sink_whose_few_wide_rows_sort_together_stays_within_the_budget` in `tests/test_memory.py`.

**Cost.** Such a run first loses an epoch for each earlier plan. The sample is still drawn by rows, so it must meet some of the wide ones.

**Attempts that failed.** None.
