# N: A node whose log stalled was frozen

**State:** fixed. **Against:** P24, P29, P44, P72.

**How it showed.** An independent check sent each node's stderr through a pipe, and stopped reading it, as a stuck log collector does.
A worker then answered nothing, not even `/health`. While all workers' logs stalled for 35 s nothing was saved, and no one said why.
The documents said that a worker that cannot write its log goes on serving.

**Cause.** Each line was written by the thread that logged it. A worker has one to four threads for all its requests, probes and markers,
and nearly every request logs a line.

**Fix.** One thread writes the log (`crates/host/src/log.rs`). Others wait 100 ms at most for their line, and not at all once the log is
behind. Up to 4 MiB of lines wait in memory. Further ones are counted, and the log says how many when it is back. A request with a token is
still served only after its audit line has been written. It waits 3 s for that, without a thread, and then gets 503 with the reason.

**Test.** `tests/faults/test_stalled_log.py`, and the test in `log.rs`.

**Cost.** Each line is handed from one thread to another. Not measured. A node that is killed while its log is stalled loses the lines that
waited. etcd writes its own errors to the same stderr, and is not covered.

**Attempts that failed.** None. Serving tokens from a backlog in memory was not tried, as a kill would then hide what they had read.
