# Late records behind one that was dated ahead vanished

**State:** fixed.

**Found by** the review of the fix for A1, which caused it.

**How it showed.** In a live first batch, a partition got one record dated ahead, and then 50 that were dated before `from`. The 50 were neither rows nor rejects.
A version that a42355aa had saved with them was previewed without them.

**Cause.** The reader of batch 1 took them for records from before the run, and left them out.

**Fix.** The reader leaves out nothing. Only the cut says what is in a batch.

**Test.** `tests/kafka/test_positions.py::test_late_records_behind_one_dated_ahead_are_rows_of_a_live_first_batch`.

**Cost.** None.

**Since then.** That code has given way to [a fixed start](../kafka-starts-and-dates.md), and the test is `test_a_date_ahead_of_the_clock_holds_back_nothing_in_a_live_run`.
