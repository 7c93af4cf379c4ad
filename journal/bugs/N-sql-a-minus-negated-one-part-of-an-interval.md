# N: `-INTERVAL '1 hour 30 minutes'` was minus 30 minutes

**State:** fixed. **Against:** P5.

**Found by.** An independent tester of the core.

**How it showed.** A `BETWEEN` of that and its opposite lost the pairs that were 30 to 90 minutes apart, without a word.

**Cause.** DataFusion puts the minus in front of the interval's text, where it belongs to the first part alone.

**Fix.** The interval is read first, and then all its parts are negated (`sql/src/query/rewrite.rs`).

**Test.** `tests/cases/sql/negated_intervals.yaml`.

**Cost.** None.

**Attempts that failed.** At first it was only put in parentheses. An independent tester showed that it was then no constant, so a series of dates with the step
`-INTERVAL '1 day'` gave timestamps. `INTERVAL -'1 hour 30 minutes'` had the bug too.
