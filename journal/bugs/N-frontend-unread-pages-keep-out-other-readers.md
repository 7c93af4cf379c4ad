# N: On a cluster that is not secured, unread pages keep out a run's other readers

**State:** open. **Against:** P18, P77.

**How it showed.** One client asked each of two workers 20 times for a page of 9 MB, and read none. Other readers of that run got 503,
and `baton results` gave up with "this worker has no room for more answers". Nothing is lost, and other runs can be read. A connection
that takes nothing is closed after 30 s, so to last longer the client must ask again, or read very slowly.

**Cause.** The fix of [C20](C20-unread-pages-kill-a-worker.md) shares the room for answers out by caller and by run
(`frontend/src/room.rs`). Without tokens, all clients are one caller.

**Until it is fixed.** Secure the cluster, or read with `--follow`, which does not give up.

**Test.** `tests/hostile/test_hostile.py::test_pages_that_nobody_reads_keep_out_no_other_reader` is expected to fail, and was seen to.

**Attempts.** None. Addresses would not tell the callers apart, as such a cluster listens on loopback unless it is told otherwise.
