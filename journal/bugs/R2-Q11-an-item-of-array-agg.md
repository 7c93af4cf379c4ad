# Q11: an item of `array_agg` was refused

**State:** fixed. **Found by:** the round's opening check of SQL.

**How it showed.** The message named `nth_value`, which the query did not have.

**Cause.** DataFusion's planner rewrites the subscript to an aggregate that Baton lacks.

**Fix.** Baton's planner comes first, and takes the item of the list.

**Test.** `tests/peers/expressions/depths.sql`, against PostgreSQL and DuckDB.

**Cost.** None.
