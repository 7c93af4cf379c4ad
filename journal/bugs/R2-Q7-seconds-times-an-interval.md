# Q7: seconds since 1970 times an interval lost a microsecond

**State:** fixed. **Found by:** the round's opening check of SQL.

**How it showed.** 375 of 1,000 events were a microsecond early.

**Cause.** The product was a `DOUBLE` of nanoseconds, and was then cut.

**Fix.** An interval of whole microseconds gives whole microseconds, rounded, as in PostgreSQL.

**Test.** `tests/peers/expressions/depths.sql`, against PostgreSQL and DuckDB.

**Cost.** A run of an earlier release that may have it is paused.
