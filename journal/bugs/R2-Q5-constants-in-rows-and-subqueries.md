# Q5: a constant in a row or a subquery was not exact

**State:** fixed. **Found by:** the round's opening check of SQL, and the review of its first fix.

**How it showed.** `(paid, lines) = (100 * 1.15, 1)` was false for 115.00. After the first fix so were `IN (VALUES ...)`, a `UNION`, a subquery with a `FROM` or of two columns,
`> ALL (ARRAY[...])` and a struct. `CAST(100 * 1.15 AS DECIMAL(30, 15))` was not 115.

**Cause.** Only a number's direct partner was made exact.

**Fix.** Rows, structs and lists meet part by part. `Items` finds the expressions that give a query's column its values, through set operations, `VALUES`, `DISTINCT` and
`LIMIT`, and they meet like any others. A scalar subquery and a list carry the origin of their numbers. A row inside a row compares as a struct, as in both peers.

**Test.** `tests/peers/expressions/depths.sql`, against PostgreSQL and DuckDB, and the seeded `test_a_comparison_is_the_same_in_every_place` in `tests/test_any_depth.py`.

**Cost.** A run of an earlier release that may have it is paused.

**Since then** a constant is [exact beside integers too](../exact-constants.md). A column of a table in a `FROM` is still a `DOUBLE`, which is the manual's first exception.
