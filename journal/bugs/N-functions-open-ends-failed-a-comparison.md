# N: A comparison with an open end failed the run

**State:** fixed. **Against:** P5, P12.

**How it showed.** `filed BETWEEN starts AND ends` failed with "Cannot cast timezone to different timezone", if `filed` had a zone and `ends` was
DuckDB's date `infinity`. [An earlier fix](N-functions-a-date-took-the-zone-from-an-instant.md) had caused that. `filed < ends` failed alike for
the timestamp `infinity`. `TIMESTAMP '9999-12-31' - filed > INTERVAL '1 day'` was an overflow. An independent check found all three.

**Cause.** Arrow gives a value a zone by way of a calendar that ends in the year 262,000. And a duration was compared as an interval, which
holds only 292 years of nanoseconds.

**Fix.** Baton computes the first instant of a date itself, for any year. An infinite timestamp stays infinite when it gets a zone. Both are in
`types/src/zone.rs`. A duration that is compared counts its nanoseconds in a decimal.

**Test.** `test_an_instant_is_compared_with_an_open_end` in `tests/test_functions.py`.

**Cost.** Giving timestamps a zone takes two more passes over them.

**Attempts that failed.** None.
