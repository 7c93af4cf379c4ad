# R2-A6: A `from` whose records had been removed was accepted

**State:** fixed.

**Found by** the round's opening check of the connectors.

**How it showed.** 60 of the 100 records since `from` had been deleted, and the run finished with 40.

**Cause.** A `from` within the topic's `retention.ms` was trusted. Records also go on request, and by a retention that
was shorter.

**Fix.** The retention is not consulted. If a partition has lost records and has none left from before `from`, a `from`
in the past is refused.

**Test.** `tests/kafka/test_positions.py::test_a_from_whose_records_were_removed_is_refused_whatever_the_retention`.

**Cost.** While a partition is empty because all its records have expired, only a `from` that has yet to come is
accepted ([open](R2-N-kafka-an-emptied-partition-refused-any-past-from.md)). The brokers keep no date of what they have removed. For that reason too, a late record that is the oldest one
left still vouches for those before it.
