# N: a column forgets how it was computed

**State:** fixed, and open for the durations under Left. **Found by:** the fixes for [Q10](R2-Q10-five-expressions.md) and [rounded integers](R2-N-sql-a-rounded-integer-was-divided-as-one.md).

**How it showed.** If an earlier query selected `floor(n) AS v`, then `v / 2` truncated. If it selected twice a duration of 20 hours, that had the hour 16, and not 40.
The `avg` of 20 and 44 hours had a day, where both peers give 32 hours.

**Cause.** There the two have other types than a plain integer or difference. Here they are a `BIGINT` and a duration, and only the expression at hand told more.

**Fix.** Each column has a `Subtype`, which passes through every operator, subquery, step and rule (`crates/sql/src/query/typing/subtypes.rs`).
The days of a duration differ from row to row. So if a workflow looks at the parts of a computed one, a column with its days goes along with it (`crates/sql/src/compile/days.rs`).

**Not taken.** As an `INTERVAL` the duration could not be summed, grouped or written to a sink. As a `DOUBLE` the integer would lose digits, and could not be added to a date.

**Test.** `tests/lake/test_subtypes.py` compares 16 kinds of query with PostgreSQL. Also `test_a_column_of_an_earlier_query_gives_what_its_expression_would` in `tests/test_any_depth.py`.
There `test_a_computed_duration_keeps_its_hours_as_state` is expected to fail.

**Cost.** A query that counted on the truncation needs a `floor` around its quotient. A run of an earlier release that has either is paused.

**Left.** A duration in state, a carried table, a list or a rule's column has only its length, as has the result of `sum`, a quantile or a function such as `greatest`. It is split into whole days and the rest.
State is saved as a duration, which has no room for the days. Its integers are [plain ones](R2-N-sql-subtypes-broke-sound-workflows.md).
