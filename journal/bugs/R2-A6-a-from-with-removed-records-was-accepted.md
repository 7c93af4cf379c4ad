# R2-A6: A `from` whose records had been removed was accepted

**State:** fixed as far as the brokers tell. The rest is a limit of Kafka, which the manual states.

**Found by** the round's opening check of the connectors.

**How it showed.** 60 of the 100 records since `from` had been deleted, and the run finished with 40.

**Cause.** A `from` within the topic's `retention.ms` was trusted. Records also go on request, and by a retention that
was shorter.

**Fix.** The retention is not consulted. If a partition has lost records and has none left from before `from`, a `from`
in the past is refused. So it is if the brokers' search finds no record since `from`, although the partition's greatest timestamp is that late.

**Test.** In `tests/kafka/test_positions.py`, `test_a_from_whose_records_were_removed_is_refused_whatever_the_retention` and
`test_a_late_record_does_not_vouch_for_a_removed_one_whose_date_the_brokers_know`. `test_nor_for_one_whose_date_they_do_not_tell` is expected to fail.

**Cost.** [Some sound topics are refused](R2-N-kafka-an-emptied-partition-refused-any-past-from.md).

**What is left.** The oldest record that is left may have come late, after a removed one that was dated from `from` on. Once a newer record follows,
every answer of the brokers is that for a topic whose removed records were all older. To refuse it is to refuse every topic that has a retention.

**Since then.** `test_it_hides_one_whose_date_they_do_not_tell` asserts that answer, in place of the expected failure.
