# One old record that was dated ahead failed every new run

**State:** fixed.

**Found by** the review of the fix for A1, which caused it.

**How it showed.** Long before `from`, one record was dated a year ahead. Every run without `rejects` failed for it.

**Cause.** A run began at the first record dated `from` or later, however far ahead.

**Fix.** A run begins as a fork without a cut does. Records dated ahead are passed over if a record from before the start is behind them.

**Test.** `tests/kafka/test_positions.py::test_one_that_has_old_records_behind_it_is_old_itself`.

**Cost.** See what is left of [A1](R2-A1-records-dated-ahead-vanished.md).
