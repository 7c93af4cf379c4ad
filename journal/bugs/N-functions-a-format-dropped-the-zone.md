# N: `to_timestamp` dropped the zone of a text

**State:** fixed. **Against:** P5, P12.

**How it showed.** `to_timestamp('2024-03-01 +05:00', '%F %z')` was midnight in UTC, five hours late. So it was with a zone's name.
And `'2024-11-03 01:30 America/New_York'`, a time that New York's clocks repeat, was 01:30 in UTC. So was one that they skip.

**Cause.** If the parts that a format has read make no single instant, DataFusion reads them again without the zone.

**Fix.** That is an error of the row (`types/src/time_texts.rs`), unless the zone makes no difference.

**Test.** `test_no_date_or_time_is_made_up` in `tests/test_functions.py`. Its four cases of "no single instant" fail without the fix.

**Cost.** Such a text now fails the run. `to_date` reads a date alone, and `AT TIME ZONE` takes a time that is skipped or repeated.

**Attempts that failed.** None.
