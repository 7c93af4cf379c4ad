# An independent check of answers, with aimed queries

## The problem

Random workflows had stopped finding wrong answers, but reading the code and aiming workflows at its assumptions had found
eleven kinds. After those were fixed, someone who wrote none of the code did the same again.

## What was tried

The check read the lowering of SQL, most rewrites, the plan that tracks errors, the fingerprints, the memos, the sieve and
the fast kernels. It then ran 521 one-step workflows, written by hand, on tables of 12 to 150,000 rows. Each ran on three
clusters: one with the usual plan, one with `BATON_TRACK_ERRORS=true`, and one with a random plan and the plain kernels.
About 160 were compared only between those plans and, by eye, with the rule for errors. The rest were also compared with
DuckDB. The script was not kept. Each defect that was fixed is now a case in `tests/cases/`, which fails without the fix.

## What it found

| defect | fix | case |
| --- | --- | --- |
| `filed - occurred > INTERVAL '30' DAY` was never true. Arrow compares an interval's months, then its days, then the rest, and a difference of timestamps is all rest. | Comparisons, `least` and `greatest` go by length. | `intervals_and_instants` |
| `TIMESTAMPTZ` lost its zone, so comparing it with a column in Tokyo time was off by nine hours. | The planner has a time zone, UTC. | the same |
| A date that was compared with such a column began at midnight in UTC, though a cast to `DATE` goes by the column's zone. | A timestamp that loses its zone keeps the time on its clock. This changes `CAST(x AS TIMESTAMP)` for zones other than UTC. | the same |
| `(a, b) = (c, d)` matched NULL with NULL, in joins too. `ANY` over a list was false where a NULL makes it unknown. | Rows are compared field by field, and `ANY` is written with `ALL`. | `row_comparisons` |
| `DISTINCT ON (1)` and `ORDER BY (2)` took the position for a constant. | They take the item. | `positions` |
| `count(t.*)` counted rows without a match, `count(DISTINCT *)` was 1, and a date plus 36 hours lost 12 of them. | They are refused. | `count_of_a_table`, `count_distinct_rows`, `date_plus_hours` |
| An error in the order of a window over its whole partition failed the run only if some other error had brought in the second plan. | Such a window is no longer turned into a `GROUP BY`. | `order_of_a_whole_partition` |
| A partial top-k dropped a row whose quota could not be cast, and its error with it. | A cast that can fail gives no partial top-k. | `cast_of_a_quota` |
| Two keys of a `GROUP BY` that differ only in a cast, parentheses or a subquery were refused. | Each gets a number in its name. | `similar_group_keys` |

Only two of these came from Baton's own rewrites. The others came from DataFusion and Arrow, and were the same under every
plan, so no comparison between plans could show them. The random workflows do not contain these forms of SQL.

## What it did not find

- DataFusion's display names gave no wrong answer in aggregates, `HAVING`, windows, `QUALIFY` or `DISTINCT ON`. The class is
  still closed place by place. Wrapping every cast and every pair of parentheses would close it at the root, but would also
  hide constants and `AND`s from DataFusion. That was judged too risky, and was not tried.
- Constants and `$iteration` gave no wrong answer. `INTERSECT`, `EXCEPT`, `LATERAL`, `ANY` and correlated subqueries with a
  failing row had one outcome under all three plans. The interpreter still does not know them.
- Reading the sieve, the fingerprints and the memos suggested no defect, and no workflow was aimed at them.

## What is left

- An error in the `WHERE` of a correlated scalar subquery makes the outer row a failed row, even behind a `CASE` that guards
  it. Every plan agrees, and docs/workflows.md now says so. A fix needs a left join whose failed pairs only spoil its columns.
- `ORDER BY`, `GROUP BY`, `min` and `max` of an `INTERVAL` still go by its fields, and `to_timestamp` gives no zone. Both
  are in docs/workflows.md.
- The offset of a `RANGE` frame over decimals is rounded to the column's scale, so `0.499 PRECEDING` reaches back by 0.50.
- The two outcomes that docs/guarantees.md says can depend on the plan are as they were.
