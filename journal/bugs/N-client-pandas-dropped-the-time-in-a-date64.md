# N: `to_pandas` dropped the time of day in a `Date64`

**State:** fixed. **Against:** P36.

**How it showed.** A sink had `arrow_cast(-1, 'Date64')`, the last millisecond of 1969. `to_pandas` gave 1 January 1970.

**Cause.** That type should hold whole days only, but a cast does not see to it. [The earlier fix](N-client-polars-and-pandas-changed-extreme-times.md)
did not look at it.

**Fix.** Such a value raises a `BatonError` that points to `to_arrow` (`python/baton/_rows.py`).

**Test.** A case of `tests/test_python.py::test_a_value_that_a_library_cannot_hold_is_an_error`.

**Cost.** One more pass over such columns.

**Attempts that failed.** None.
