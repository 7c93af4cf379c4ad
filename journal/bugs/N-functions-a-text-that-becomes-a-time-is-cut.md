# N: A text that shares a result with a time of day is cut to that time's unit

**State:** fixed. **Against:** P5.

**How it showed.** For `t` in milliseconds, `greatest(t, '00:00:00.0015')` gives 00:00:00.001, where DuckDB gives 00:00:00.0015. So it is
with `least`, the results of a `CASE`, the first argument of `nullif`, the default of `lag`, and a set operation. `UNION` and `INTERSECT` then
take two values for one. `CAST(t AS TIME)`, with the text left as it is, keeps all digits.

**Cause.** DataFusion gives the result the time's type, and Arrow's cast of a text drops the digits that do not fit.

**Fix.** [Comparisons](N-functions-a-text-was-cut-in-a-row-or-a-subquery.md) are made in nanoseconds. Every other cast of a text to a coarser
time is checked, also inside lists, structs and maps. A text that does not fit is an error of its row, which says to cast the time to `TIME`.
No type changes. `arrow_cast` and `cast_to_type` ask for the unit, and still cut.

**Test.** `test_a_text_is_not_cut_where_it_shares_a_result_with_a_time` and `test_a_text_becomes_a_time_if_it_fits_or_a_cast_is_written` in
`tests/test_functions.py`.

**Cost.** Such a query fails, where DuckDB, whose times are all in microseconds, answers for a constant. That is so even if the text would not
have been chosen, as in `least(t, '23:59:59.9999')`. A column of texts is parsed three times.

**Attempts that failed.** None. A result in nanoseconds would keep the digits, and was not tried. DataFusion has no common type for two units of
time, so a `CASE`, a `UNION` or a list that takes such a result together with `t` would be refused, even if every text fits.
