# Q4: `ORDER BY -lines` sorted by the total of that name

**State:** fixed. **Found by:** the round's opening check of SQL.

**How it showed.** With `sum(lines) AS lines ... GROUP BY lines`, another group was kept.

**Cause.** The selected total was taken whenever it read the column.

**Fix.** The column is meant if the sort key is made of a key of the `GROUP BY` that has it.

**Test.** `tests/peers/expressions/depths.sql`, against PostgreSQL and DuckDB.

**Cost.** A run of an earlier release that may have it is paused.
