# An emptied partition refused any past `from`

**State:** settled. Such a time cannot be resolved safely, so it is refused, with the offsets to give instead.

**Found by** the review of the fix for A6, which caused it.

**How it showed.** One idle partition had been emptied. A `from` of a moment ago was refused, so no past record of the others could be read.

**Cause.** Only a record that was still there could show that the removed ones were older than `from`.

**Fix.** The survey asks for the partition's greatest timestamp. Kafka counts deleted records in that until it drops their segment.
Retention drops the segment, and a new record hides the old date. A past `from` is then still refused, unless it is after the partition's oldest record.

**Test.** `tests/kafka/test_positions.py::test_an_emptied_partition_allows_a_from_after_its_last_record`. `test_also_once_the_brokers_cannot_tell_the_date_of_that` is expected to fail.

**Cost.** One request for each such partition.

**Attempts that failed.** On paper, to trust `retention.ms` if another partition still has a record from before `from`. A retention that was lowered for a minute
empties an idle partition and spares a busy one's open segment, so that brings A6 back.

**Since then.** `test_once_the_brokers_cannot_tell_the_date_of_that_the_refusal_has_the_offsets` replaces the expected failure.
