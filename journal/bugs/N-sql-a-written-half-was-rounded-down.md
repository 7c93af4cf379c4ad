# N: A written half was rounded down in a cast to a decimal

**State:** fixed. **Against:** P5.

**Found by.** An independent tester of the core.

**How it showed.** `CAST(1.005 AS DECIMAL(10, 2))` was 1.00. DuckDB and PostgreSQL give 1.01.

**Cause.** The number became a `DOUBLE` first, which is a little less.

**Fix.** A written number that is halfway is cast from its digits (`halfway` in `sql/src/query/long_numbers.rs`). A column of doubles is cast as before, and as in DuckDB.

**Test.** `tests/test_functions.py::test_a_written_half_is_rounded_away_from_zero`.

**Cost.** None.

**Attempts that failed.** An independent tester showed that the first fix missed `-(1.005)`. A number inside a `CASE` is a `DOUBLE` by the time of the cast, and is rounded as one.
