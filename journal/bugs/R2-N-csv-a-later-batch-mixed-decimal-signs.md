# A later batch mixed decimal signs in one column

**State:** fixed. **Found by:** the review of the fixes for CSV.

**How it showed.** `1,2` beside `3.5` in a file with tabs was read as 1.2.

**Cause.** Only the survey suspected lists.

**Fix.** A later batch fails if an undeclared column shows both signs among tabs or bars.

**Test.** In `tests/test_csv_guesses.py`: `test_a_later_batch_that_would_be_misread_fails`.

**Cost.** None.
