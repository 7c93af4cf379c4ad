# N: An instant lost its zone where it met a date

**State:** fixed. **Against:** P5, P12.

**How it showed.** With `x` in New York and `utc` the same instant in UTC, `coalesce(x, DATE '9999-12-31') = utc` and `x IN (utc, day)`
were false. `x BETWEEN DATE '2024-01-01' AND '2024-03-10T12:00:00Z'` kept four hours too many. A `UNION` of instants and dates
made one row of the two instants at which the clocks show 01:30. An independent check found it.

**Cause.** To DataFusion the common type of a date and any timestamp has no zone. Each instant became the time on its own clock.
That is right for a comparison of the two, but not once a third value, or a later reader, has another clock.

**Fix.** In `BETWEEN`, `IN` with a list, `CASE`, a function, `VALUES` and set operations, the instant keeps its zone, and
the other values are read on its clock (`keep_zone` in `query/time_units.rs`). A date becomes the first instant of its day, also where
midnight repeats. A cast to `TIMESTAMP` that is written out still gives the time on the clock.

**Test.** `test_an_instant_keeps_its_zone_where_it_meets_a_date` in `tests/test_functions.py`.
`test_a_date_begins_at_the_first_of_two_midnights` guards what was right before.

**Cost.** Such a `coalesce`, `CASE` or `UNION` now has a zone in the output, and is a `timestamptz` in PostgreSQL.

**Attempts that failed.** The first fix missed lists, structs and `VALUES`, and left a subquery that named such a column with its old type.
