# N: A number in a list still becomes a time in 1970

**State:** fixed. **Against:** P5, P12.

**How it showed.** For a `BIGINT` of 1,700,000,000, `CAST([n] AS TIMESTAMP(9)[])` is in 1970, though `CAST(n AS TIMESTAMP(9))` is in 2023.
And `lag([at], 1, [5])` counts the unit with which a file has stored `at`. A cast to `TIMESTAMP[]` is refused, as it should be.

**Cause.** [The checks of these two](N-functions-a-number-still-counted-nanoseconds.md) look only at the outermost type.

**Fix.** They pair the types at every depth, and so does the check of a number for a date (`casts_a_leaf` in `sql/src/lower/operation.rs`).

**Test.** `test_no_number_in_a_list_becomes_a_time` in `tests/test_functions.py`, which fails without the fix.

**Cost.** Such queries are refused.

**Attempts that failed.** The first fix missed a struct that is cast to a list of structs. See `test_no_number_becomes_a_date_where_a_struct_is_cast_to_a_list`.
