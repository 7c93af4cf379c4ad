# N: A date equalled no instant, or two, where midnight is skipped or repeats

**State:** fixed. **Against:** P5, P12.

**How it showed.** Let `x` have a zone. In São Paulo, 4 November 2018 began at 01:00, and `x = day` was false for that instant. In Havana,
5 November 2023 had two midnights, and it was true for both. `x IN (day)` and `x BETWEEN day AND day` took the day's first instant alone, and
`(x, 1) IN ((day, 1), ...)` the second midnight alone. `x < day` also failed the run if `x` was DuckDB's `infinity` in New York.

**Cause.** For an operator or a subquery, DataFusion drops the zone of `x`, so two times on a clock were compared. Inside a row or a list, the date
became an instant by way of a timestamp without a zone, which means the later of two midnights.

**Fix.** `x` keeps its zone in every comparison (`query/time_units.rs`), and the date is cast straight to its first instant (`lower/scalar.rs`).

**Test.** `test_a_date_equals_its_first_instant_and_no_other` in `tests/test_functions.py`, which fails at 66be8e8.

**Cost.** None was measured. The date is now converted, where the instant was.

**Attempts that failed.** None.
