# N: a column forgets how it was computed

**State:** open. **Found by:** the fixes for [Q10](R2-Q10-five-expressions.md) and [rounded integers](R2-N-sql-a-rounded-integer-was-divided-as-one.md).

**How it showed.** If an earlier query selects `floor(n) AS v`, then `v / 2` truncates. If it selects twice a duration of 20 hours, that has the hour 16, and not 40.
The review of the second fix found the same for a scalar subquery.
Both peers give what Baton gives for the expression written out.

**Cause.** There the two have other types than a plain integer or difference. Here they are a `BIGINT` and a duration.

**Fix.** None. As an `INTERVAL` the second could not be summed, grouped or written to a sink. As a `DOUBLE` the first would lose digits, and could not be added to a date. Either would break sound workflows.

**Test.** `test_a_column_of_an_earlier_query_gives_what_its_expression_would` in `tests/test_any_depth.py` is expected to fail.
So is the last case of `test_a_rounded_key_aggregate_or_window_is_not_divided_as_an_integer`.

**Cost.** None.
