# N: A text became a time that it did not name

**State:** fixed. **Against:** P5, P12.

**How it showed.**

- `CAST('1430' AS TIME)` was 1,430 nanoseconds after midnight, so `reported > '0900'` was true for nearly every row. `'-3'` gave a negative time.
- `to_timestamp('02/03/2024 09:30', '%m/%d/%Y %I:%M')` gave midnight. So did a format with `%H` and no `%M`.
- `to_time(text, '%H%M')`, which is the right way to read the first, was refused with any format.
- `greatest(t, '00:00:00.0015 ')` was still cut for `t` in milliseconds, despite [the fix for that](N-functions-a-text-that-becomes-a-time-is-cut.md).

**Cause.** Arrow reads a bare number as a count of the time's unit. DataFusion keeps only the date if a format's parts make no whole time.
The trial of a call at submission gave `to_time` its formats as columns, which it does not take. And Arrow's cast trims spaces, which the check of digits did not.

**Fix.** The first two are errors of the row (`columns/src/plain/times.rs`), and `TRY_CAST` gives NULL. The trial leaves the formats of `to_time` constant.
The check of digits trims the text.

**Test.** `test_no_date_or_time_is_made_up` and `test_a_number_becomes_a_time_if_the_query_says_how` in `tests/test_functions.py`. Both fail without the fix.

**Cost.** `to_timestamp` with a format reads each text twice. A format with an hour and no minute is an error, where DuckDB takes the minute for 0.

**Attempts that failed.** Not trying the types of `to_time` at all accepted constants of wrong types. The sweep of functions showed that.
