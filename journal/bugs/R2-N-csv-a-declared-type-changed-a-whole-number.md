# A declared type changed a whole number

**State:** fixed. **Found by:** the first independent check of the connectors.

**How it showed.** 123456790 as a `REAL` was 123456792, and a stored float 123456792 as a `BIGINT` was 123456790.

**Cause.** Both went by a float's shortest spelling.

**Fix.** A whole number without an exponent must be held exactly, and a stored one is converted with all its digits.

**Test.** In `tests/test_csv_guesses.py`: `test_a_declared_float_changes_no_whole_number`,
`test_a_stored_float_keeps_its_whole_number`.

**Cost.** An earlier release's run pauses if it declares `REAL`, or a number of over 16 bits for Parquet files or partitions.
Its snapshot does not say whether they hold floats.
