# N: A column of times could not be compared with a constant time

**State:** fixed. **Against:** P12.

**How it showed.** `opened < TIME '12:00:00'` was refused for a column in microseconds, which is what most writers of Parquet make.
A text that was compared with such a column was cut to the column's unit. An independent check found both.

**Cause.** DataFusion has no common type for times of day in different units, and its constants are in nanoseconds.

**Fix.** In a comparison, a `BETWEEN` and an `IN` with a list, such times are cast to nanoseconds (`query/times_of_day.rs`).

**Test.** `test_times_of_day_are_compared_in_any_units` in `tests/test_functions.py`.

**Cost.** A column of times that is compared with a text is cast first.

**Attempts that failed.** Casting them after the query was planned came too late, since DataFusion checks an operator's types as it plans it.
