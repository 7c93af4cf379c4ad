# N: A number became a timestamp or a date in 1970

**State:** fixed. **Against:** P5, P12.

**How it showed.** `CAST(n AS TIMESTAMP)` of 1,700,000,000 was in November 2023 for a `BIGINT`. For an `INT`, a `DOUBLE` or a decimal, and with
`TRY_CAST`, it was 1.7 s into 1970. So the answer hung on the width with which a file stored the column.
Also, `nullif(day, 19000101)`, `greatest(day, 0)` and `lag(day, 1, 0)` took the number for days since 1970, although the documents say that only `arrow_cast` does.

**Cause.** DataFusion's planner makes seconds of a `BIGINT` in a `CAST`, and leaves all else to Arrow, which counts nanoseconds.
Its coercion converts a function's constant at once, which left no cast to refuse. The default of `lag` was not checked.

**Fix.** All are refused at submission, with a hint. No document gave those casts a unit, and DuckDB has none of them. The `CAST` of a `BIGINT` is as it was.

**Test.** `test_no_date_or_time_is_made_up` in `tests/test_functions.py`, which fails without the fix.

**Cost.** A workflow that meant nanoseconds must write `to_timestamp_nanos`.

**Attempts that failed.** None.
