# Q2: the upper tercile was one row too high

**State:** fixed. **Found by:** the round's opening check of SQL.

**How it showed.** `quantile_disc(x, 2.0 / 3)` of three values gave the third.

**Cause.** The share was rounded to 15 places, which made it more than two thirds.

**Fix.** A value is reached within half of the last place.

**Test.** `tests/peers/expressions/depths.sql`, against PostgreSQL and DuckDB.

**Cost.** A run of an earlier release that may have it is paused.
