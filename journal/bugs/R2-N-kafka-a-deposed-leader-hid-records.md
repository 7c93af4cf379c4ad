# A deposed leader hid records, and failed runs

**State:** fixed.

**Found by:** the third independent check of the core.

**How it showed.** A leader was cut off from the other brokers, but not from the workers. Of 12 equal runs over past records, 2 finished with 64 of
342 rows, 2 failed and 2 hung. After a restart, an endless run failed for an offset that had "expired".

**Cause.** A new client believed the first broker that it asked. Kafka's leaders have no lease, so the old one went on naming itself and the end of
its short log.

**Fix.** `kafka/canvass.rs`. A new client, and each question for an offset, first hears so many replicas that the others could not have confirmed a
record. The library keeps the highest leader epoch. An offset counts as lost only if the true leader's log does not span it, and a topic as absent
only if no broker that answers knows it.

**Test.** `tests/kafka/test_leaders.py`.

**Cost.** One more round trip for each question, and a connection from each client to each replica. With a `min.insync.replicas` of 1, a run waits
while a follower that is in sync is silent, as that may have become the leader.

**Attempts that failed.** To hear every replica in sync. The review of that fix showed that one follower out of reach stopped a run, and that a broker
which was cut off still denied a newer topic.
