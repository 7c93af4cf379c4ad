# `why --not` said that a sink had a row that it never released

**State:** fixed. **Found by:** the fourth independent check of SQL and models.

**How it showed.** With `--refresh` for a late claim, or `--at` the iteration that failed, it answered that the sink had the row. `why` said that it had none.

**Cause.** The answer is computed anew, and was taken for what the run had saved.

**Fix.** In both cases it says that the sink would have the row, and on what condition.

**Test.** `tests/test_why.py::test_a_row_that_was_never_released_is_not_said_to_be_in_the_sink`.

**Cost.** None.
