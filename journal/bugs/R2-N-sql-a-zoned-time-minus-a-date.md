# N: a time with a zone minus a date was an hour off

**State:** fixed. **Found by:** the round's opening check of SQL, as a lead, and the second independent check of SQL, models and forks.

**How it showed.** 23:30 in New York on 2024-11-03, minus that date, was 23.5 hours, and not 24.5.

**Cause.** Coercion drops the zone where a date meets a timestamp. It was put back for comparisons and choices, but not for `-`.

**Fix.** It is put back there too.

**Test.** `test_a_time_keeps_its_zone_on_the_day_that_the_clocks_go_back` in `tests/test_any_depth.py`.

**Cost.** A run of an earlier release that may have it is paused.
