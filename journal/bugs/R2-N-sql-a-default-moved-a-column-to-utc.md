# N: a `TIMESTAMPTZ` default moved a column to UTC

**State:** fixed. **Found by:** the second independent check of SQL, models and forks.

**How it showed.** `CAST(coalesce(reported_at, TIMESTAMPTZ '...') AS DATE)` gave an evening in New York the next day's date.

**Cause.** Such a constant is in UTC, and coercion makes UTC of two zones.

**Fix.** Where one of several values is chosen, the constant takes the zone of the others.

**Test.** `test_a_time_keeps_its_zone_on_the_day_that_the_clocks_go_back` in `tests/test_any_depth.py`.

**Cost.** A run of an earlier release that may have it is paused.
