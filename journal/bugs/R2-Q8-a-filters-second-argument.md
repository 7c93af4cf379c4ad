# Q8: `FILTER` did not guard a second argument

**State:** fixed. **Found by:** the round's opening check of SQL.

**How it showed.** `regr_slope(days, amount / lines) FILTER (WHERE lines <> 0)` failed the run.

**Cause.** Only the first argument was guarded.

**Fix.** Each is.

**Test.** `tests/peers/expressions/depths.sql`, against PostgreSQL and DuckDB.

**Cost.** One more `CASE`.
