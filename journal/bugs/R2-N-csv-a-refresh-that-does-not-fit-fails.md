# A refreshed value that the kept type cannot hold fails the run

**State:** fixed. **Found by:** the review of the fixes for CSV.

**How it showed.** A `DOUBLE` column next has only whole numbers, among them 9007199254740993, or a column of nanoseconds
only dates, among them 9999-12-31. The run fails, where a42355aa paused.

**Cause.** `holds` in `format/kept.rs` compared types, and not values.

**Fix.** The survey notes a column that has such a value (`Habit::Extreme`), and the values of partitions are tried. The
column then keeps its own type, which pauses the run.

**Test.** In `tests/test_csv_guesses.py`: `test_a_refreshed_value_that_the_kept_type_cannot_hold_pauses_the_run`.

**Cost.** None.
