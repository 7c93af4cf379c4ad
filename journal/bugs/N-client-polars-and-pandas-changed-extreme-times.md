# N: `to_polars` and `to_pandas` changed extreme times without a word

**State:** fixed. **Against:** P36.

**How it showed.** The largest timestamp in seconds came out of `to_polars` as one second before 1970, and very long durations as others.
The time 24:00:00 became null. `to_pandas` made `NaT` of the least timestamp or duration. Other values, such as the year 10183 or a decimal
of 60 digits, gave the libraries' own exceptions, and no `BatonError`.

**Cause.** Polars turns seconds into milliseconds with no check for overflow, and drops a time outside the day. pandas uses the least
integer as its sign for a missing time.

**Fix.** Both methods look for such values, and raise a `BatonError` that points to `to_arrow` (`python/baton/_rows.py`). The libraries'
refusals become that too.

**Test.** `tests/test_python.py::test_a_value_that_a_library_cannot_hold_is_an_error`.

**Cost.** One more pass over the columns of times.

**Attempts that failed.** None.
