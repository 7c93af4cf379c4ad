# N: a duration's days were not added on the clock

**State:** ended by a new rule: a duration is added by its length. The fix and the tests below are gone; see [one type system](../one-type-system.md). **Found by:** following up a lead about `z + (y - z) / 2`.

**How it showed.** Noon on 2024-03-09 in New York, plus the difference of two timestamps that are 44 hours apart, was 09:00. With that session zone PostgreSQL and DuckDB give 08:00.

**Cause.** A duration was added by its length. There it is an interval, whose days keep the time on the clock.

**Fix.** A duration that comes from a difference of timestamps is added to a time with a zone as an interval. Its days [go along with it](R2-N-sql-a-column-forgets-how-it-was-computed.md).

**Ruled out.** If the offsets of `y` and `z` differ, so do the two databases: the midpoint of noon on 8 and 13 March is 23:30 in one and midnight in the other. Such a difference still counts by
its length, as do one of instants in UTC and an input's duration.

**Not taken.** Splitting every duration, as PostgreSQL does. `z + (y - z)` would miss `y` by an hour, and a sum of short durations would get days that it does not have.

**Test.** `tests/lake/test_subtypes.py::test_the_days_of_a_duration_are_added_on_a_zones_clock`.

**Cost.** A run of an earlier release that has such a sum is paused.
