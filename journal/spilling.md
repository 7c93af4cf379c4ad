# Spilling

The aim: with a quarter of the memory that a run would like, the same answer, within the budget, in at most 3 times the
time. [docs/performance.md](../docs/performance.md) has the result.

Operators do not spill. Rows at rest do, a batch at a time, and a run that will not fit is cut into more shards, of which
each thread holds one. That keeps disks out of `operators`, and one mechanism serves joins, aggregates and windows. Its
price is that a single key must fit. Operators that spill by themselves were not built.

The first version was right and slow. `calibrate`, 4 workers of 4 threads, CPU seconds on a busy host:

| | 10 million claims, 128 MiB | 100 million, 300 MiB |
| --- | --- | --- |
| with all the memory it likes | 14 | 143 |
| first version | 142 | 465 |
| shards by the largest operator | 51 | |
| spilled batches are used where they are read | 31 (quiet host) | 237 (quiet host, 330 MiB) |
| no shard smaller than a thread's own memory | 18 to 25 (80 MiB) | |

- **The disk was not the trouble; the shards were.** Their number came from the size of the input, which gave 256. Each
  exchange in the loop then had 256 × 256 pieces of a few rows, and the profile was all allocation. But `calibrate` only
  scans its claims. The number now comes from what the largest join, aggregate or window could hold if no filter dropped a
  row (`plan/src/analysis/footprint.rs`).
- **Decoding cost as much as reading**: each was 12% of the profile. The wire form subtracts each column's least value. A
  spilled batch now has its columns as they lie in memory, and they are used in the buffer that they are read into.
- **A prepared shard was spilled in the small pieces that it came in**, and read so in every iteration. It is now joined
  and sorted a stretch at a time. With fewer shards too, `upcoding` at 200 MiB went from 13.4 s to 2.8 s.
- Once a worker has spilled, the allocator gives freed memory back after 10 ms, and not a second. That took 20 MiB off the peak.

What did not help: less credit for rows in motion (a peak of 122 MiB against 128, so it was taken out again).

At 100 million claims and 330 MiB the peak was 322 MiB, before the shards were joined and sorted. The last measurement gave
409 MiB against a budget of 348. Much else had changed by then, and the cause has not been found.

A worker with 4 threads does not get below about 185 MiB, whatever its budget. 60 MiB of that is the program's code, which
the workers of a host share, and the peak comes while four threads decode Parquet. A carried table that is spilled loses its
index, and builds it again in every iteration: `ledger` at 200 MiB took 4.9 s against 2.3, and peaked near 300 MiB.
