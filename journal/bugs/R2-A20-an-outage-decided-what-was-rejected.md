# R2-A20: An outage decided whether a record was rejected

**State:** fixed where the topic holds the evidence, and open where it does not.

**Found by** the round's opening check of the connectors.

**How it showed.** A record was dated an hour and 25 s ahead. A steady run gave 51 rows and a reject. One that was down
for 45 s gave one row, as the record then held back its partition.

**Cause.** The timestamp was compared with the clock at the moment of the cut.

**Fix.** `kafka/ahead.rs`. A record within an hour of its batch's end, or of the submission, is never dated ahead. One
beyond that is, if enough records behind it are dated over an hour earlier, and not before its batch. No outage changes either.

What is left is a record beyond that hour with no such record behind it. It is rejected if it is over an hour ahead of
the clock when it is cut, and is otherwise a row of the batch that it is dated in. No rule can do without the clock
there. A partition with one record at 10:00 and one at 12:00 has the same bytes whether the second was sent at 10:00 or
at 12:00, and a run that was down until 13:00 has nothing else to go by. Such a record holds back only those that are
late, or within an hour of it. A topic with `message.timestamp.type=LogAppendTime` has no such records.

**Test.** `tests/kafka/test_positions.py::test_an_outage_does_not_let_a_record_dated_ahead_hold_back_its_partition`,
`test_quiet_hours_and_disorder_in_a_topics_past_make_no_rejects`.
`test_nor_does_it_decide_about_one_that_is_the_last_of_its_partition` is expected to fail.

**Cost.** A run that catches up reads a partition's backlog once more for each quiet hour in it. Late records
[can pass for such evidence](R2-N-kafka-a-late-record-made-rejects-of-sound-ones.md).

**Attempts that failed.** On paper, to judge by the batch's end alone. That rejects every record that follows a quiet
hour, whenever a run reads a topic's past.
