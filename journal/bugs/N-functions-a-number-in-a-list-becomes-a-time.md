# N: A number in a list still becomes a time in 1970

**State:** open. **Against:** P5, P12.

**How it showed.** For a `BIGINT` of 1,700,000,000, `CAST([n] AS TIMESTAMP(9)[])` is in 1970, though `CAST(n AS TIMESTAMP(9))` is in 2023.
And `lag([at], 1, [5])` counts the unit with which a file has stored `at`. A cast to `TIMESTAMP[]` is refused, as it should be.

**Cause.** [The checks of these two](N-functions-a-number-still-counted-nanoseconds.md) look only at the outermost type.

**Fix.** None yet. The checks in `sql/src/lower/scalar.rs` and `window.rs` could pair the types at every depth.

**Test.** `test_no_number_in_a_list_becomes_a_time` in `tests/test_functions.py`, which is expected to fail.

**Cost.** None.

**Attempts that failed.** None was made. It was found too late for a change to be tested.
