# A month without a day failed the run

**State:** fixed.

**Found by.** The fourth independent checks, as a lead.

**How it showed.** `to_date(month, 'YYYYMM')` was accepted, and failed the run at its first row. PostgreSQL gives the first of the month.

**Cause.** DataFusion's parser wants a whole date.

**Fix.** Where no format finds a whole date, and one finds just a month or a year, `to_date`, `to_timestamp` and `to_unixtime` take its first day.
Only errors become values, so runs of earlier editions go on.

**Test.** `tests/test_meanings.py::test_a_month_or_a_year_is_read_as_its_first_day`.

**Cost.** Such a text is parsed up to two more times.
