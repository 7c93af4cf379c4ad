# Attempts to break the last fixes to SQL, and to find wrong answers elsewhere

An independent check read [those fixes](attempts-sql-again.md), and ran about 5,400 queries and workflows, nearly all against DuckDB or the oracle.

| what was assumed | what was tried | what it found |
| --- | --- | --- |
| A call without parentheses that is no function is a name. No placeholder of a user reaches the planner. | 99 queries with `user` as a column, table or struct; rows; named windows; grouping sets; `GROUP BY ALL`. | Nothing. |
| An instant keeps its zone, and a written cast is recognised. | 22 ordered pairs of dates, texts and timestamps in 27 constructs. 190 expressions by hand. 380 meetings with a value whose type changes late. 15 rules. | [A date on the wrong clock, and zones that were still lost](N-functions-a-date-on-the-wrong-clock.md). No written cast was misread. |
| A date can be given a zone. | Skipped and repeated midnights, far years, and DuckDB's `infinity`. | [Open ends that failed a run](N-functions-open-ends-failed-a-comparison.md), one of them by the fix. |
| Implicit casts lose nothing. | 26 ordered pairs of numbers in 27 constructs. 170 expressions of decimals, maps, lists, times and durations. 36 pairs of types for `start` and `next`. | [A map's key](N-functions-a-map-found-another-key.md), and [times of day](N-functions-times-in-two-units-were-refused.md). |
| Decorrelation and pushed filters are right with NULLs and empty groups. | 3,000 random nests of subqueries, outer and lateral joins, `ROLLUP`, `CUBE`, frames, `DISTINCT` aggregates, set operations and limits. DuckDB's optimizer was off. | Nothing. |
| Updates of carried tables are right. | 150 random loops, with seven types of key and seven forms of `update`. | Nothing. |

Two subqueries with the same aliases were not tried again. The fixes changed no existing test.

**Left as it is.**

- Where the clocks skip midnight, the day's first instant shows 01:00, so `x = day` is false for it. That is what "read as a time on that
  column's clock" gives. DuckDB says true, and so does `x IN (day)`.
- A series from a timestamp without a zone has no zone, whatever its stop.
- A `BIGINT` that meets a `DOUBLE` becomes one, and `n & 1.5` cuts the fraction off. Those are DataFusion's types.
- DataFusion refuses `GROUP BY ()`, `GROUP BY (a, b)`, `ROLLUP((a, b), c)`, a window function as a key of `GROUP BY ALL`, a `coalesce` or `CASE` of
  times in two units, and `m[1]` where the map's keys are not `BIGINT`. The documents offer DataFusion's dialect and types, and name none
  of these forms. `GROUPING SETS` or a cast helps in all but the window, which needs its keys written out.
