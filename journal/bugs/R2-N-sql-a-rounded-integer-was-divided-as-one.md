# N: `floor(days / 7) / 52` was truncated

**State:** ended by a new rule: [`/` of two integers is refused](../integer-division.md). The fix below is gone. **Found by:** the second independent check of SQL, models and forks.

**How it showed.** It was 0 for 91 days, where both peers give 0.25.

**Cause.** `round`, `floor`, `ceil` and `trunc` keep an integer's type here. In PostgreSQL they do not, and DuckDB's `/` never truncates.

**Fix.** Such an integer has an origin of its own, which makes a quotient a `DOUBLE`. The review of this fix found it lost in a key of `GROUP BY`, an aggregate and a window function, which
keep it too: `test_a_rounded_key_aggregate_or_window_is_not_divided_as_an_integer`.

**Test.** Near the end of `tests/peers/expressions/numbers.sql`.

**Cost.** A query that counted on the truncation needs a `floor` around its quotient. A run of an earlier release that may have it is paused.

[A later fix](R2-N-sql-a-column-forgets-how-it-was-computed.md) keeps the origin in columns.
