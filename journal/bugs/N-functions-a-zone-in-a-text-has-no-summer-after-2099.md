# N: A zone that a text names has no summer time after 2099

**State:** open. **Against:** P5, P12.

**How it showed.** `'2150-07-01 12:00:00 America/New_York'` is read as 17:00 in UTC, and should be 16:00. So it is in a cast, and in `to_timestamp`
with or without a format. `AT TIME ZONE` of a timestamp is right.

**Cause.** The library of zones lists their changes only through 2099. [The fix for that](W47-summer-time-ends-in-2100.md) corrects the zone of a type.
Arrow and DataFusion look up a zone in a text themselves.

**Fix.** None yet. The name could be split from the text, and the rest be read with `Zone` in `types/src/zone.rs`.

**Test.** `test_a_zone_that_a_text_names_has_summer_time_after_2099` in `tests/test_functions.py`, which is expected to fail.

**Cost.** None.

**Attempts that failed.** None was made. It was found too late for a change to be tested.
