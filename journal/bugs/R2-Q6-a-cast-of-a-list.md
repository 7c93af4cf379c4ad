# Q6: a cast of a list cut what a plain cast rounds

**State:** fixed. **Found by:** the round's opening check of SQL.

**How it showed.** `CAST(amounts AS BIGINT[])` made 1234 of 1234.56, and times became other texts.

**Cause.** The rules looked only at the outermost type.

**Fix.** They apply to each leaf, also in `array_to_string`.

**Test.** `tests/peers/expressions/depths.sql`, against PostgreSQL and DuckDB.

**Cost.** A run of an earlier release that may have it is paused.
