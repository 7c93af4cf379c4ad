# Q3: `arg_max` by a pair took NULL for the least

**State:** fixed. **Found by:** the round's opening check of SQL.

**How it showed.** It picked another claim than `ORDER BY` did.

**Cause.** Arrow's row format puts the NULLs inside a struct or a list where it puts the key's own.

**Fix.** Inner NULLs are always the greatest, and the key's own get a key of their own where they go elsewhere.

**Test.** `tests/peers/expressions/depths.sql`, against PostgreSQL and DuckDB.

**Cost.** A run of an earlier release that may have it is paused.
