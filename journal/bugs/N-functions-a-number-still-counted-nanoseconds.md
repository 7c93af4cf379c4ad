# N: A number still became a time in 1970 by three other ways

**State:** fixed. **Against:** P5, P12.

**How it showed.** After [the first fix](N-functions-a-number-became-a-time-in-1970.md), `CAST(n AS TIMESTAMP(9))` of 1,700,000,000 was in 2023 for a `BIGINT`,
and in 1970 for an `INT` or with `TRY_CAST`. `n AT TIME ZONE 'UTC'` was in 1970 too. And `lag(at, 1, n)` counted the unit with which a file had stored `at`.

**Cause.** The first fix looked only at casts to `TIMESTAMP` without a unit, and at the default of a date's `lag`.

**Fix.** All three are refused at submission, with the same hint. The `CAST` of a `BIGINT` is as it was.
So is a cast to `TIMESTAMP(0)`, `(3)` or `(6)`: it names the unit, and any number counts that.

**Test.** `test_no_date_or_time_is_made_up` in `tests/test_functions.py`. Its four cases for these fail without the fix.

**Cost.** `lag(at, 1, 0)` must be written with `TIMESTAMP '1970-01-01'`.

**Attempts that failed.** None.
