# Checking the promises

[docs/promises.md](../docs/promises.md) lists what Baton promises. An independent check records what clients send and get
back while nodes fail under load, and judges that record against the list. Every node is a process, the catalog is three
members of etcd, and each machine is a network namespace of one host. The answers come from runs without faults, which
are first compared with DuckDB.

## Commit ae3bbdf, with new seeds

Each scene had 120 s of faults, on a host that other work loaded heavily. None showed a breach.

| scene | conditions | seed | faults | runs | operations recorded |
| --- | --- | --- | --- | --- | --- |
| `plain` | five machines | 270101 | 9 | 71 | 10,850 |
| `tiny` | eight workers, small waves, splits and ranges, eager replanning | 270202 | 10 | 83 | 12,129 |
| `fetching` | the same, with joins that fetch by key, and no cache on disk | 270303 | 8 | 86 | 14,778 |
| `secured` | TLS, tokens and PostgreSQL | 270404 | 11 | 115 | 14,803 |
| `wide` | 56 workers | 270505 | 11 | 57 | 13,886 |

Seventeen staged histories, with the seed 270606, showed none either. That commit had 144 bugs all the same, so random faults
are weak evidence: they seldom make the histories that those bugs need.

P12, P40, P69, P78 and P89 had never been checked, and were tried one by one. That found one more bug,
[N-http-head-limit](bugs/N-http-head-limit.md). P90 to P99 were added after a comparison of the list with parts of the documents.
