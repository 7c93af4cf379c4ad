# A16: `%f` in a `date_format` counted nanoseconds

**State:** fixed. **Found by:** the round's opening check of the connectors.

**How it showed.** With `%S.%f`, 10:00:00.500000 was 10:00:00.0005.

**Cause.** In chrono `%f` is a count of nanoseconds. In Python it is the digits after the point.

**Fix.** `DateFormat::parse` reads the digits as a fraction, after any sign.

**Test.** In `tests/test_csv_guesses.py`: `test_a_date_formats_fraction_is_a_fraction`.

**Cost.** An earlier release's run with `%f` pauses (`tests/faults/test_upgraded_csv.py`).
