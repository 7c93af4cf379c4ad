# H13: `baton sql ... | less` loses the rest of its answer if the reader stops for 30 s, with no fault at all

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** `baton sql ... | less` lost the rest of its answer if the reader stopped for 30 s.

**Cause.** Every connection had a write timeout of 30 s. That suits answers which can be asked for again, and a query's cannot.

**Fix.** A query's response is marked `Unrepeatable`, and its client may pause for an hour (`http/src/patience.rs`). Meanwhile it [holds up no run](R3-A3-a-slowly-read-query-keeps-a-run-queued-for-minutes-on-an-idle-cluster.md).

**Test.** `tests/test_places.py`.

**Cost.** A reader that has stopped keeps its connection, its rows on the workers, and the pieces that were fetched ahead, for up to an hour.
