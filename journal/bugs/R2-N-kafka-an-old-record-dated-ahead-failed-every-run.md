# One old record that was dated ahead failed every new run

**State:** fixed by [a fixed start](../kafka-starts-and-dates.md): a time that leads to such a record is refused.

**Found by** the review of the fix for A1, which caused it.

**How it showed.** Long before `from`, one record was dated a year ahead. Every run without `rejects` failed for it.

**Cause.** A run began at the first record dated `from` or later, however far ahead.

**Fix.** A run without `rejects` begins after the last record that is over an hour older than `from`, of those before its first row.

**Test.** `tests/kafka/test_positions.py::test_one_that_has_old_records_behind_it_is_old_itself`.

**Cost.** If that one came over an hour late, such a run does not fail for a false date before it. A run with `rejects` [lists them all](R2-A1-records-dated-ahead-vanished.md).
`test_unless_those_came_over_an_hour_late` is expected to fail: its topic has the dates of one whose first two records both came long before `from`.

**Since then.** `test_a_time_that_leads_to_a_record_dated_ahead_is_refused_and_its_offsets_are_not` replaces the tests above.
