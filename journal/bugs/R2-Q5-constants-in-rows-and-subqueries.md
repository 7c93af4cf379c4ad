# Q5: a constant in a row or a subquery was not exact

**State:** open in part. **Found by:** the round's opening check of SQL.

**How it showed.** `(paid, lines) = (100 * 1.15, 1)` was false for 115.00.

**Cause.** Only a number's direct partner was made exact.

**Fix.** The same function is applied to the fields of rows and the items of lists that are written out, and to a subquery's constant. Its test also showed that a row inside a row compares as a struct in both peers, which it does here too.

**Test.** `tests/peers/expressions/depths.sql`, against PostgreSQL and DuckDB, and `tests/test_any_depth.py`.

**Cost.** A run of an earlier release that may have it is paused.

**Open.** The review of this fix found that the constant is still a `DOUBLE` in `VALUES`, in a `UNION`, beside another column, and in a scalar subquery with a `FROM`.
A query's columns would have to carry their origin. `test_a_constant_is_exact_in_any_subquery` is expected to fail.
