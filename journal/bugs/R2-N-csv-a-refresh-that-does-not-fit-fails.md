# A refreshed value that the kept type cannot hold fails the run

**State:** open. **Found by:** the review of the fixes for CSV.

**How it showed.** A `DOUBLE` column next has only whole numbers, among them 9007199254740993, or a column of nanoseconds
only dates, among them 9999-12-31. The run fails, where a42355aa paused.

**Cause.** `holds` in `format/kept.rs` compares types, and not values.

**Fix.** None. The survey would have to pass on every type that the values fit. That was not tried.

**Test.** In `tests/test_csv_guesses.py`: `test_a_refreshed_value_that_the_kept_type_cannot_hold_pauses_the_run`.

**Cost.** None.
