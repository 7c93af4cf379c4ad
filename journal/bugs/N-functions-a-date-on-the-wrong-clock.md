# N: A date was read on the wrong clock, and an instant still lost its zone in places

**State:** fixed. **Against:** P5, P12.

**How it showed.** An independent check aimed at [the fix for lost zones](N-functions-a-date-took-the-zone-from-an-instant.md). Let `x` be in
New York, and `utc` in UTC.

- `x BETWEEN day AND utc` differed from `x >= day AND x <= utc`, because the day began in UTC. So did `IN` and a simple `CASE`.
- `coalesce((SELECT max(x) FROM t), day)` had no zone. Nor had a map in a `CASE` or a `UNION`, or a `VALUES` that holds a subquery.
- `coalesce(x, day) = '2024-01-02T03:00:00Z'` read the text as 03:00 in New York.
- A series from a timestamp without a zone up to `x` ended at the time in UTC.

**Cause.** DataFusion gives all operands of a `BETWEEN` one type. It puts the cast of a subquery inside that subquery, where the
earlier fix did not look. A text or a `VALUES` kept the type from before the zone was restored.

**Fix.** `query/clocks.rs` splits such a test into comparisons before types are coerced. `query/time_units.rs` also keeps the zone in subqueries and
maps, and gives a `VALUES` its types anew. A text is read straight into its final type. A series reads its stop on that stop's clock.

**Test.** `test_a_date_is_read_on_the_clock_of_what_it_is_compared_with` and `test_an_instant_keeps_its_zone_in_a_subquery_or_a_map` in
`tests/test_functions.py`.

**Cost.** Compiling takes one more pass over a query. A test that is split computes its value once for each comparison.

**Attempts that failed.** DataFusion's own comparison of schemas takes all timestamps for one type, so at first no `VALUES` seemed to have changed.
