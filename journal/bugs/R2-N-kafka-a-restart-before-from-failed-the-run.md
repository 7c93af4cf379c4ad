# A restart failed a run that waited for its `from`

**State:** fixed by [a fixed start](../kafka-starts-and-dates.md), which is never in the future.

**Found by** the second independent check of the inputs and clients.

**How it showed.** Records from before a future `from` expired. After a pause, or the death of its coordinator, the run failed for them.

**Cause.** Until version 1 was saved, each epoch began at the offsets of the submission.

**Fix.** While `from` has yet to come, a run searches anew.

**Test.** In `tests/kafka/test_changes.py`, `test_records_may_expire_while_a_run_waits_for_its_from` and `test_after_that_a_late_record_vouches_for_none`.
`test_though_the_expired_one_may_have_been_old` is expected to fail. The brokers answer alike in the last two, so no fix is possible.

**Cost.** None.

**Attempts that failed.** To search anew after `from` too, if the oldest record that is left is dated before it. The review showed that this lost 50 expired records which a late one followed.

**Since then.** `test_records_before_a_runs_start_may_expire_while_it_waits_for_its_first_batch` and `test_none_after_it_may_whatever_their_dates` replace the tests above.
