# A deposed leader hid records, and failed runs

**State:** fixed.

**Found by:** the third independent check of the core.

**How it showed.** A leader was cut off from the other brokers, but not from the workers. Of 12 equal runs over past records, 2 finished with 64 of
342 rows, 2 failed and 2 hung. After a restart, an endless run failed for an offset that had "expired".

**Cause.** A new client believed the first broker that it asked. Kafka's leaders have no lease, so the old one went on naming itself and the end of
its short log.

**Fix.** `Client::canvass`. A new client, and each question for an offset, first hears every replica in sync, of which the successor must be one. The
library keeps the highest leader epoch. An offset counts as lost only if the true leader's log does not span it.

**Test.** Both of `tests/kafka/test_leaders.py`.

**Cost.** Two more round trips for each question, and a connection from each client to each such broker. A run also waits while a follower is dead or
out of reach, until the brokers drop it from those in sync.
