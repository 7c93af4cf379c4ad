# A key that was no time found no rows

**State:** fixed.

**Found by.** The fix for U8.

**How it showed.** `why` with `1 June` for a date said that no version had the row.

**Cause.** A time that could not be parsed was looked for by its text.

**Fix.** Every time that is shown can be parsed, so any other is an error.

**Test.** `tests/test_given_values.py::test_a_key_that_is_no_time_is_an_error`.

**Cost.** None.
