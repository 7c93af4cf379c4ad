# A deposed leader hid records, and failed runs

**State:** fixed.

**Found by:** the third independent check of the core.

**How it showed.** A leader was cut off from the other brokers, but not from the workers. Of 12 equal runs over past records, 2 finished with 64 of
342 rows, 2 failed and 2 hung. After a restart, an endless run failed for an offset that had "expired".

**Cause.** A new client believed the first broker that it asked. Kafka's leaders have no lease, so the old one went on naming itself and the end of
its short log.

**Fix.** `kafka/canvass.rs`. A new client, and each question for an offset, first hears every replica in sync, of which the successor must be one. The library keeps the highest
leader epoch. An offset counts as lost only if the true leader's log does not span it, and a topic as absent only if no broker that answers knows it.

**Test.** `tests/kafka/test_leaders.py`.

**Cost.** One more round trip for each question, and a connection from each client to each replica. A run waits while a follower that is in sync is out of reach, as that may have become the leader. Its reason names the broker.

**Attempts that failed.** The review of the fix objected to that wait, so 62d3deb7 went on if fewer replicas were silent than `min.insync.replicas`. The next review lowered that setting during the
outage, which a deposed leader does not learn, and a run finished with 1 of 4 rows.
