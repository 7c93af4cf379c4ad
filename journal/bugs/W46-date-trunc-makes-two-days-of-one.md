# W46: `date_trunc` made two days of one where midnight repeats

**State:** fixed. **Against:** P5.

**How it showed.** In the Azores and in Cuba, one day's claims fell into two groups.

**Cause.** DataFusion resolves a repeated time by the offset of the value that it truncates.

**Fix.** `date_trunc` of timestamps is Baton's own. A day, or a longer period, begins at the first instant at which the clock
shows it.

**Test.** `tests/test_functions.py::test_a_day_has_one_beginning_where_midnight_repeats_or_is_skipped`.

**Cost.** It computes in 128 bits; that was not timed.
