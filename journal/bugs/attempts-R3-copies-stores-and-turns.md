# Attempts at the copies, the patient reads and the turns of 0.3.0

An independent check of [copies in place of work](../copies-in-place-of-work.md), [a slow store](../a-slow-store-is-no-fault.md) and [turns](../whatever-has-a-place-takes-turns.md), in one build, with real processes on four busy cores. It found no lost row, no row counted twice, no wrong answer and no crash. It did find these, which may have been mended since:

- The reason of a queued run named a restricted run as the one that "is preparing the tables".
- Two loads from a slow but steady store gave way to each other every 35 s, and fetched the same bytes in each turn.
- A worker that was cut off from the store was not left out while the others' reads took 12 s.
- A query's paused reader held up the drain of the worker that it had asked.
- Three of seven workers that got listings but no objects were left out in turn, so the run did not end. That is older than these changes.

These held:

| what was tried | how often |
| --- | --- |
| Four of 13 workflows load from a store with late reads: unions, two inputs of one folder, fetches, shuffles, small waves, little memory. Workers are killed, stopped or frozen, and caches removed or damaged. Answers are compared with DuckDB's. | 116 runs, 70 faults |
| The same, while a fleet of 0.2.0 is upgraded in part | 36 runs, 21 faults |
| Three long loops count their rows in every version, with second copies of their shards. One, two or all workers die, also beside a leaver or after half of the caches' files are damaged or cut short. | 75 faults, 82,000 versions |
| A replay of a running or finished stream meets four faults: deaths, stops, pauses, the loss of some or all files | 5 histories |
| One worker, or every worker, gets no object: Parquet, CSV, gzip, Delta and a stream's batch. In the second case a local run and a query go on, and a worker stops. | once each |
| A run whose reads are held is cancelled or paused, and no request is left. Or the object is removed, and the run fails. | once each |
| A minute of SlowDown ends no epoch | once |
| Two streams and queries share room for one run, among kills and stops | 18 batches |
| Eight readers pause on workers of 256 MiB beside a run, and then read on | 8 whole answers |
| A stop or a drain cuts a paused answer short, and its reader is told | 3 of 3 |
| The catalog is lost after stops, restarts or kills, also with one machine dead | 5 ways |

While one worker of 0.2.0 is left, two runs of that release that lack room for each other begin about an epoch a second. They did so before these changes too, and pause once it is upgraded.

Not tried: full or stalled disks under second copies, cuts in the network, replays with stale batches, refreshes or `retain`, driven loops, and anything that needs billions of rows.
