# N-functions: Timestamps in lists, and `AT TIME ZONE`, did not go by the clock

**State:** fixed. **Against:** P5.

**How it showed.** `day = ANY([filed])` was false at that day's midnight in New York, in any year, and `CAST([filed] AS TIMESTAMP[])` gave
the time in UTC. After 2099, `AT TIME ZONE` and a cast to `DATE[]` knew no summer time. Since the fix of W47, `array_has` of such a late
timestamp failed the run.

**Cause.** Only a cast of a plain timestamp was corrected. Arrow casts the items of a list itself, and DataFusion's `AT TIME ZONE` calls
Arrow too. And the fix of W47 gave the sought timestamp another zone than the list's items had.

**Fix.** A cast to a nested type first casts each leaf that has or gets a zone, in the way of a plain one. `AT TIME ZONE` is lowered
to casts. A timestamp keeps its zone in a call that also has a list.

**Test.** `tests/test_functions.py::test_the_clock_is_also_read_in_lists_and_by_at_time_zone`.

**Cost.** None known. The text of a whole list still shows an instant after 2099 with the offset of winter. It names the right instant.
