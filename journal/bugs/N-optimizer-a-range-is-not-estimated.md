# N-optimizer-a-range-is-not-estimated: A join holds its large side, as nothing tells how few rows pass a `<`

**State:** open. **Against:** P48.

**How it showed.** A Parquet table of 2,000,000 rows is joined with itself on a key with 20 values. `id < 3` keeps three rows of
one side, and four other comparisons keep all of the other. With `--memory 256MiB` the run used to finish in a second, and is
now paused with `too little room`. The same happens with no key at all, and with one comparison on each side.

**Cause.** The fix of [S6](S6-values-of-rows-were-in-the-catalog.md) took each column's least and greatest value out of the
catalog. Now every `<` or `>` is taken to keep a fixed share, as it always was for floats and CSV files, so the side with more
conditions seems the smaller. A run does not change its plan when a table lacks room.

**Fix.** None yet. The fix of S6 stays, since a pause that gives its reason is less bad than restricted values in the catalog.
Rounded bounds, or the share that passes each condition, would tell about as much as the values. They could be saved with the
run's files, as an error's message is. Or a run could be planned again with the counts of the attempt that lacked room.

**Test.** `tests/test_memory.py::test_a_join_holds_the_side_of_which_a_range_keeps_three_rows`, which is expected to fail.
