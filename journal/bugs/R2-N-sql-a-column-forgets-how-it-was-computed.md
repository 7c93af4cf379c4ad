# N: a column forgets how it was computed

**State:** ended by a new rule: a duration is a length, and `/` of integers is refused. The fix and the tests below are gone; see [one type system](../one-type-system.md). **Found by:** the fixes for [Q10](R2-Q10-five-expressions.md) and [rounded integers](R2-N-sql-a-rounded-integer-was-divided-as-one.md).

**How it showed.** If an earlier query selected `floor(n) AS v`, then `v / 2` truncated. If it selected twice a duration of 20 hours, that had the hour 16, and not 40.
The `avg` of 20 and 44 hours had a day, where both peers give 32 hours.

**Cause.** There the two have other types than a plain integer or difference. Here they are a `BIGINT` and a duration, and only the expression at hand told more.

**Fix.** Each column has a `Subtype`, which passes through every operator, subquery, step and rule (`crates/sql/src/query/typing/subtypes.rs`).
The days of a duration differ from row to row. So if a workflow looks at the parts of a computed one, a column with its days goes along with it (`crates/sql/src/compile/days.rs`).
Beside a list of durations goes the same list of intervals, also through `array_agg` and `unnest`. `greatest`, `least`, `nullif`, `arg_min` and `arg_max` give the days of the value that they pick,
and a rule's scope gets the days as further columns.

**Not taken.** As an `INTERVAL` the duration could not be summed, grouped or written to a sink. As a `DOUBLE` the integer would lose digits, and could not be added to a date.

**Test.** `tests/lake/test_subtypes.py` compares 20 kinds of query with PostgreSQL. Also `test_a_column_of_an_earlier_query_gives_what_its_expression_would` in `tests/test_any_depth.py`.
There `test_a_computed_duration_keeps_its_hours_as_state` is expected to fail, as is `test_a_rounded_integer_in_state_is_divided_as_a_fraction` in the first file.

**Cost.** A query that counted on the truncation needs a `floor` around its quotient. A run of an earlier release that has either is paused.

**Left.** A duration has only its length in state, a carried table, a struct or a map, and after `sum`, a quantile, an aggregate with `DISTINCT`, or a function that sorts or searches a list.
It is split into whole days and the rest. A list of durations that is cast to one of intervals has only hours. Nothing has been tried for these, but for state.
The integers of state and carried tables are [plain ones](R2-N-sql-subtypes-broke-sound-workflows.md).

For state, each way out breaks a workflow that follows the manual:

| way | what breaks |
| --- | --- |
| The quotient of a rounded column is a `DOUBLE`. | `next: SELECT n / 2` fails on the fraction. This was tried. |
| The same, but not in a `next`, or only for a table that has none. | A step's `n / 2` that a `next` takes fails. It is the very step that should give 0.5 (`test_its_quotient_may_go_round_the_loop_through_a_step`). |
| The `next` cuts the fraction off. | `n / 10 * 10` silently stops rounding. |
| It is a `DOUBLE` unless it reaches a `next`. | A step's rows depend on who reads it, and differ between a run and a question about it. |
| The column becomes a `DOUBLE`; a duration becomes an `INTERVAL`, or gets a column for its days. | Saved versions, forks, `--state` files and amendments have the old columns, and Parquet holds no interval. |

A duration's days cannot be worked out again either: 40 hours and 1 day 16 hours are saved as the same number.
