# An independent check of answers, with aimed queries

## The problem

Random workflows had stopped finding wrong answers, but reading the code and aiming workflows at its assumptions had found
eleven kinds. After those were fixed, someone who wrote none of the code did the same again.

## What the first check tried

The check read the lowering of SQL, most rewrites, the plan that tracks errors, the fingerprints, the memos, the sieve and
the fast kernels. It then ran 521 one-step workflows, written by hand, on tables of 12 to 150,000 rows. Each ran on three
clusters: one with the usual plan, one with `BATON_TRACK_ERRORS=true`, and one with a random plan and the plain kernels.
About 160 were compared only between those plans and, by eye, with the rule for errors. The rest were also compared with
DuckDB. The script was not kept. Each defect that was fixed is now a case in `tests/cases/`, which fails without the fix.

## What the first check found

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

## What the first check did not find

- DataFusion's display names gave no wrong answer in aggregates, `HAVING`, windows, `QUALIFY` or `DISTINCT ON`. The class is
  still closed place by place. Wrapping every cast and every pair of parentheses would close it at the root, but would also
  hide constants and `AND`s from DataFusion. That was judged too risky, and was not tried.
- Constants and `$iteration` gave no wrong answer. `INTERSECT`, `EXCEPT`, `LATERAL`, `ANY` and correlated subqueries with a
  failing row had one outcome under all three plans. The interpreter still does not know them.
- Reading the sieve, the fingerprints and the memos suggested no defect, and no workflow was aimed at them.

## The second check

Another person, who also wrote none of the code, closed most of what the first check had left, and looked where it had not.
Its scripts were not kept either, so its counts cannot be reproduced. Every workflow was compared with DuckDB, and each
difference was judged by hand.

| aimed at | how | result |
| --- | --- | --- |
| syntax that the parser accepts | 152 queries, written while reading the parser's syntax tree field by field | Over 20 were accepted with a part ignored or misread. |
| scalar functions, operators and casts | 565 expressions, each over all combinations of 2 to 28 awkward values for each argument. An expression that only one of the two engines accepts was skipped, and so were some rows near those that fail. | Three hidden overflows, and the first sign of the defect with decimals. |
| casts that DataFusion adds by itself | 206 expressions and queries that mix two types | The two defects that an analyst is most likely to meet: decimals with floats, and dates with numbers. |
| the sieve, top-k, carried tables, `in_flight`, `until` and streams | 160 random workflows of 24 iterations over 60,000 rows, all on one cluster, so that they were offered each other's prepared tables. In some iteration, weights or cutoffs turn negative, huge, infinite or NaN, cutoffs turn NULL, and rules jump, are rewritten, come or go. | No difference. A profile of the workers showed that the sieve and the partial top-k were reached, but not in how many of the workflows. |

| defect | fix | test |
| --- | --- | --- |
| For a `DECIMAL` column, `amount = 79269.19` was false for that very amount. Of 2,000 amounts, 697 were not equal to themselves as floats, in `BETWEEN`, `IN`, joins and `UNION` too. DataFusion casts the float to 15 places, and Arrow does that by a multiplication in floating point, which makes up digits. | Where the product is too large to be exact, the cast goes by the float's shortest digits. | `decimals_meet_floats` |
| `filed > 20200131`, and `filed > 2020-01-31` without quotes, compared a date with a count of days since 1970. | Only `arrow_cast` may cast a number to a date. | `front_end.rs` |
| A `RANGE` offset was cast to the type of the `ORDER BY`. It was rounded for a decimal, did not count days for a date, and made the frame unbounded if it overflowed an `INT`. | The offset gets a type of its own before DataFusion's coercion. | `range_offsets` |
| `* REPLACE (x + 1 AS X)` replaced nothing, and neither did a misspelt name. `SELECT 5, count(*) ... GROUP BY ALL` gave no row for no rows. | The names are folded and must exist. Constants alone are not grouped by. | `group_by_all_and_wildcards` |
| `* ILIKE`, `PARTITION (p)`, a `LIMIT` beside a `FETCH` and other clauses were ignored. `POSITIONAL JOIN` was a cross join, `x * 1_000` was `x * 1`, and the inside of `/*! ... */` was run. | `sql/src/query/ignored.rs` refuses them. It takes queries, selects, tables, joins and calls apart without `..`, so that a new clause of those does not compile until it is judged. | `front_end.rs` |
| Intervals were ordered and grouped by their fields. | Orders, partitions and join keys go by length. `GROUP BY`, `DISTINCT`, `min` and `max` refuse an interval. | `intervals_in_order` |
| `1 << 64` was 1, the milliseconds of a duration of 25 days were NULL, and `round(1e300, 15)` was infinite. | The first two are errors, and the last keeps its argument. | `shift_too_far`, `part_of_a_long_duration`, `rounding_large_floats` |
| An error in the `WHERE` of a correlated scalar subquery failed the run, even behind a `CASE`. | Its left join is marked. When errors are tracked, such a join spoils columns and fails no row. | `guarded_correlated_subquery` |
| A sum that overflowed 76 digits failed the run wherever it was computed, even if no result showed it. | A term of over 56 digits is an error, and so the sum cannot overflow. | `widest_sums` |

Three of these were choices, and the alternatives were only weighed on paper.

- **Decimals with floats.** We could have compared the two as floats, as DuckDB does. But DataFusion has chosen the types
  before Baton sees the query, and `CASE` and `UNION` would have kept the false digits. Mending the cast covers all of them.
  Small products still take Arrow's way, so `CAST(x AS DECIMAL(12, 2))` gives what it gave. A comparison with a column of
  floats now writes most of them out as text, which is slower by an amount that was not measured.
- **Intervals as keys.** We could have grouped by length and shown one normal form. But `30 days` would then come out as
  `1 month`, and give another date when it is added to one.
- **The widest sums.** The alternative was to carry such a sum as text, which needs a new kind of aggregate. The price of the
  bound is that a sum of values with 57 to 76 digits, which could be right before, is now an error.

**Why the tests missed them.** The functions had mostly been compared with themselves, as constants and as columns, which
cannot show a cast that is wrong both ways. The random workflows use only the syntax that the documents list.

**A wrong guess.** The sieve looked like the likeliest place, because it skips work on the strength of arithmetic with
floats. Neither reading it nor running it found anything. As in the first check, nearly every wrong answer came from the
parser, DataFusion or Arrow, and was the same under every plan.

## The last three

A third person closed three defects that the second check had left.

**Damage in a column that only breaks ties.** The first plan left such columns out, and read them only if it met a tie.
Whether it meets one depends on the plan, because a filter or a partial top-k may drop the tied rows first. The scan now
decodes those columns in every plan and drops them at once, so they are still neither sent nor kept. The price is the
decoding. On the data of `baton gen DIR --claims 2000000`, `baton run --workers 2` of a sum over
`row_number() OVER (PARTITION BY policy_id ORDER BY day)` straight from `claims` took 0.24 to 0.31 s of user time before and
0.64 to 0.70 s after (three runs each, in turns, on a busy host). No example's plan changed. The alternative, to stop leaving them out, would have brought back the 1.9 GB a worker of planner.md. Writing the
test showed a second path: a tie set the same flag as a rule that names a new column, so it also made the run read every
column that a rule could name. Ties now have their own flag. The test is
`test_a_tie_does_not_decide_whether_damage_is_noticed`.

**Floats inside lists and structs.** A cast now converts the floats that become decimals first, wherever they are nested,
and leaves the rest to Arrow. The case is `decimals_meet_nested_floats`.

**An error in an outer column of a correlated subquery.** 25 forms of subquery each had one outcome under eight kinds of
plan, but the documented rule was false both ways. A subquery with only an equality and a `LIMIT`, a `DISTINCT` or a
`GROUP BY` spoiled all outer rows, and one with an inequality and no matching rows did not. The cause was that the error
became one of the distinct outer values for which the subquery is evaluated, and as a key it might match any row. It now
counts as NULL among those values, and the outer row that holds it gets it through its own key. The case is
`error_in_an_outer_column`. The subquery is then also evaluated for that NULL, so a join key inside it that fails for NULL
still spoils all rows, in every plan alike.

## What is left

- A cast from a decimal of over 15 digits to a float is Arrow's, and need not give the nearest float.
- An interval that only breaks a tie, or lies inside a list or a struct, is still compared by its fields. `to_timestamp` gives
  no zone. Both are in docs/workflows.md.
- These differences from DuckDB were taken for DataFusion's dialect: `substr` from a negative place, `$1` in the replacement
  of `regexp_replace`, NULL items in `array_has_any` and in the order of lists, the text of floats and timestamps, and `trunc`
  of a `BIGINT`, which is a `DOUBLE`. Time zones, maps and the rarer list functions were hardly compared.
- `array_has_any([1, NULL], [NULL])` is true, as NULL equals NULL inside lists, and false in DuckDB. That breaks no promise:
  PostgreSQL has no such function. Both have `&&`, which is false in all three. On `@>` with NULLs they differ.
