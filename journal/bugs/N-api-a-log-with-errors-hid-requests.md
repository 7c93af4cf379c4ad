# N: A worker whose log gave errors served tokens without a trace

**State:** fixed. **Against:** P89.

**How it showed.** The reader of a worker's stderr went away, so each write failed, as on a full disk. Requests with a token were
still served, and were in no audit log. The documents admitted it.

**Cause.** A line counted as written whatever the write had returned.

**Fix.** Such lines count as lost, and the log says how many when it is back (`host/src/log.rs`). Until a write succeeds, requests with a token
get 503 with the reason, as they do [while the log is stalled](N-host-a-stalled-log-freezes-a-node.md). The runs go on.

**Test.** `tests/faults/test_stalled_log.py::test_nor_does_one_whose_log_gives_errors`.

**Cost.** If the logs of all workers of a secured cluster are on full disks, no command works, not even `delete`, until room is made by hand.

**Attempts that failed.** None.
