# N-optimizer-a-range-is-not-estimated: A join holds its large side, as nothing tells how few rows pass a `<`

**State:** fixed. **Against:** P48.

**How it showed.** A Parquet table of 2,000,000 rows is joined with itself on a key with 20 values. `id < 3` keeps three rows of
one side, and four other comparisons keep all of the other. With `--memory 256MiB` the run used to finish in a second, and was
then paused with `too little room`. The same happened with no key at all, and with one comparison on each side.

**Cause.** The fix of [S6](S6-values-of-rows-were-in-the-catalog.md) took each column's least and greatest value out of the
catalog. Then every `<` or `>` was taken to keep a fixed share, as it always was for floats and CSV files, so the side with more
conditions seemed the smaller. A run does not change its plan when a table lacks room.

**Fix.** Plans have ranges again, but two steps stand between the footers and the catalog:

- The survey rounds each range outwards, in steps of 1/128 to 1/64 of its span and at least 4. All that follows is made from the
  rounded range, so no number of constants can narrow a value down any further.
- The dry run finds the constants that conditions ahead of the loop compare each column with. A column that has none loses its
  range. An end is kept only if a constant lies in its half of the range, so that the workflow's text tells about as much.
  Otherwise it moves out to the next constant, or without bound: `ssn > 0` stores a 0.

The dry run makes its trial plans from what is left, and the submission stores just that, so every worker makes the same plan.
The optimizer takes a column's span to lie wherever in the range the most rows pass. So the widening errs towards too many rows.

A rounded share for each comparison was the other choice. But the constant at which a share changes shows the exact value, and
two rounded shares say nothing of a narrow `BETWEEN`.

**Test.** `tests/test_memory.py::test_a_join_holds_the_side_of_which_a_range_keeps_three_rows`, and for what is stored
`tests/test_text.py::test_the_catalog_has_only_the_rounded_end_of_a_range_that_a_condition_is_near`.

**Cost.** The catalog tells roughly where a compared column ends, as docs/security.md says. A condition that keeps over half of
the rows may be taken to keep all. Another is off by up to a step or two, and by the rounding of the span. The dry run of a workflow
with a `<` or `>` over Parquet files rewrites it once more, within the same limits. That has not been timed. The format of a
submission has changed.

**An independent check** searched the catalog's disk after 30 runs: three conditions on each of ten columns, among them one row, a
constant, three neighbours, round numbers, negative and unsigned ones, and floats. No least or greatest value was there. But whoever
knows that a column's values are coarser than the step, such as whole thousands, can tell the end from its bound, and docs/security.md
now says so. A file that was replaced by one with another range, and the same span, got its own range on a warm cluster. Every worker
plans from the stored ranges alone.
