# N: On a cluster that is not secured, unread pages kept out a run's other readers

**State:** fixed. **Against:** P18, P77.

**How it showed.** One client asked each of two workers 20 times for a page of 9 MB, and read none. Other readers of that run got 503,
and `baton results` gave up with "this worker has no room for more answers". Nothing is lost, and other runs can be read. A connection
that takes nothing is closed after 30 s, so to last longer the client must ask again, or read very slowly.

**Cause.** The fix of [C20](C20-unread-pages-kill-a-worker.md) shares the room for answers out by caller and by run
(`frontend/src/room.rs`). Without tokens, all clients are one caller.

**Fix.** A request that finds no room closes the connection of its caller's answer that has stood still for longest, if that is 3 s or
more, and so on until it has room (`frontend/src/stalls.rs`). The caller's oldest answer is spared, unless it alone fills a run's part of
the room. So a reader on a slow line cannot end all of its own answers. One analyst's requests never close another's.

**Test.** `tests/hostile/test_hostile.py::test_pages_that_nobody_reads_keep_out_no_other_reader`, and a unit test in `stalls.rs`.

**Cost.** The other reader waits for up to 3 s. While room is short, a client that takes under 256 KiB of an answer in 3 s has to ask for
it again. Requests that keep coming still compete for the room as equals, as without tokens nothing tells whose they are.

**Attempts that failed.** None. Addresses would not tell the callers apart, as such a cluster listens on loopback unless it is told otherwise.
