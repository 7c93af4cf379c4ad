# N: A text that shares a result with a time of day is cut to that time's unit

**State:** open. **Against:** P5.

**How it showed.** For `t` in milliseconds, `greatest(t, '00:00:00.0015')` gives 00:00:00.001, where DuckDB gives 00:00:00.0015. So it is
with `least`, the results of a `CASE`, the first argument of `nullif`, the default of `lag`, and a set operation. `UNION` and `INTERSECT` then
take two values for one. `CAST(t AS TIME)`, with the text left as it is, keeps all digits.

**Cause.** DataFusion gives the result the time's type, and Arrow's cast of a text drops the digits that do not fit.

**Fix.** None yet. [Comparisons](N-functions-a-text-was-cut-in-a-row-or-a-subquery.md) are now made in nanoseconds, which changes no type.
Here the result itself would have to be in nanoseconds. DataFusion has no common type for two units of time, so a `CASE`, a `UNION` or a list
that takes such a result together with `t` would then be refused, although it works today. A fix must first give every such place a common unit.

**Test.** `test_a_text_keeps_its_digits_where_it_shares_a_result_with_a_time` in `tests/test_functions.py`, which is expected to fail.

**Cost.** None.

**Attempts that failed.** None. The fix above is left to try.
