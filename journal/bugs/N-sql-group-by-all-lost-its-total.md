# N: `GROUP BY ALL` gave no total for no rows beside a subquery

**State:** fixed. **Against:** P5.

**How it showed.** `SELECT (SELECT max(id) FROM t), count(*) FROM t WHERE false GROUP BY ALL` gave no row. DuckDB gives one, and so
did Baton with a constant in place of the subquery. An outer column did the same, so a `LATERAL` count of 0 dropped its outer row.
An independent check found it.

**Cause.** An item counted as a key if it named any column, even one of another query.

**Fix.** It counts only if it names a column of the query's own `FROM` (`all_keys` in `query/names/select.rs`).

**Test.** `tests/cases/sql/group_by_all_without_rows.yaml`.

**Cost.** None.

**Attempts that failed.** None.
