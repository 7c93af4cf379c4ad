# R2-A20: An outage decided whether a record was rejected

**State:** fixed by another rule: no date makes a reject. See [a fixed start](../kafka-starts-and-dates.md).

**Found by** the round's opening check of the connectors.

**How it showed.** A record was dated an hour and 25 s ahead. A steady run gave 51 rows and a reject. One that was down
for 45 s gave one row, as the record then held back its partition.

**Cause.** The timestamp was compared with the clock at the moment of the cut.

**Fix.** `kafka/ahead.rs`. A record is dated ahead if it is over an hour after its batch's end, and after the submission. The clock only spares one whose
date may be true by now: at most half an hour ahead. So it has no say in a cut that is up to half an hour late, and a true date is never a reject.

**What is left.** After a longer outage, a false date that has come meanwhile is taken for true. Its record is a row of the batch that it is dated in, and so
are those behind it. A run that ends before that batch reads neither. [kafka.md](../kafka.md#false-dates) shows why.

**Test.** In `tests/kafka/test_positions.py`, `test_an_outage_does_not_let_a_record_dated_ahead_hold_back_its_partition`,
`test_nor_does_it_decide_about_one_that_is_the_last_of_its_partition` and `test_quiet_hours_and_disorder_in_a_topics_past_make_no_rejects`.
`test_outages.py::test_a_false_date_that_has_come_meanwhile_is_a_reject_as_without_the_outage` is expected to fail.

**Cost.** A record that is 30 to 60 minutes ahead is a reject, or fails the run, if it comes to a quiet partition while the run is behind by the rest of the hour. For one that is
59:58 ahead, a restart is enough. It has the bytes of one that came before the outage and was over an hour ahead, which is this bug's own case.
`test_one_that_was_never_an_hour_ahead_is_no_reject_as_without_the_outage` is expected to fail.

**Attempts that failed.** To take the records behind it as evidence. That also found some false dates after a long outage, but
[rejected true ones](R2-N-kafka-a-late-record-made-rejects-of-sound-ones.md).

**Since then.** `tests/kafka/test_outages.py::test_after_three_hours_each_record_is_a_row_whatever_its_date` replaces the tests above. An outage may still change the batch of a record that is early or late, as no rule can prevent.
