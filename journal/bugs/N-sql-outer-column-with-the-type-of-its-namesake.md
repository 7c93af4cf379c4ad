# N: An outer timestamp got the type of a column in another subquery

**State:** fixed. **Against:** P5, P12.

**How it showed.** Two subqueries stood side by side, and each had a table `x` with a column `t`. In the first, `t` was a timestamp,
and a further subquery named it. In the second it was a date. The timestamp was then cut to its day, so a count was 3 instead of 7.
With a `BIGINT` in the second, it became a number. An independent check found it.

**Cause.** The step that takes outer references out of nanoseconds found their columns by alias, in one table for the whole query.
But the marks that make aliases unique count from the start in each subquery.

**Fix.** It looks in the queries around the reference, from the innermost outwards (`in_query` in `query/time_units.rs`).

**Test.** `test_an_outer_column_keeps_its_type_beside_a_subquery_with_the_same_names` in `tests/test_functions.py`.

**Cost.** None.

**Attempts that failed.** None.
