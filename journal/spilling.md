# Spilling

Each worker has a memory budget. When a run needs more, the worker writes some of its rows to local disk and reads them
back when they are needed, which is called spilling. This entry describes that mechanism, and how the budget was made to
hold for the real size of the process.

The aim: with a quarter of the memory that a run would like, the same answer, within the budget, in at most 3 times the
time. [earlier-figures](earlier-figures.md#on-one-machine) has the result, and [journal/measurements.md](measurements.md#the-aims) a later one.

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
  row (`optimizer/src/analysis/footprint.rs`).
- **Decoding cost as much as reading**: each was 12% of the profile. The wire form subtracts each column's least value. A
  spilled batch now has its columns as they lie in memory, and they are used in the buffer that they are read into.
- **A prepared shard was spilled in the small pieces that it came in**, and read so in every iteration. It is now joined
  and sorted a stretch at a time. With fewer shards too, `upcoding` at 200 MiB went from 13.4 s to 2.8 s.

What did not help: less credit for rows in motion (a peak of 122 MiB against 128, so it was taken out again).

## Making the budget true

At 100 million claims the peak was then 409 MiB against a budget of 348, and a worker of 4 threads took 185 MiB whatever its
budget. A heap profile (a stack for each 100 kB allocated), beside the sizes in `/proc`, showed where the bytes were:

| MiB, at the peak | 100 million claims, budget 348 | 10 million, budget 71 |
| --- | --- | --- |
| join indexes of `policies`, and their copy of its rows | 160, where 3 times the rows' size was counted | 20 |
| all else in use | 87 | 9 |
| not in use, but kept by the allocator | 98 | 93 |
| the program's pages | 74 | 72 |

So our guess, Parquet, was wrong: decoding took 14 MiB. The indexes outlived their use, as a cache that nothing pressed on.
And the allocator used huge pages, which we believed to be off.

Better counts would have mended these cases and not the next. **So the worker now goes by its size as the kernel gives it**
(3703eb6, `runtime/memory/pressure.rs`). Its line is a seventh below the budget, and at least 32 MiB. A lane that finds
it over the line gives back what is free, then drops tables that no run uses, then sends the oldest rows at rest to disk,
and their indexes go with them. The counts still decide first, so the simulator, which has no size, still spills. With
memory to spare all this took under 0.1% of a profile of `calibrate`. Other shapes needed three more things:

- **Carried rows are saved in rounds.** `ledger` had its whole checkpoint in memory several times over: 800 MiB of 1,215.
- A run that spills has smaller shards (`ledger`, budget 780: peak 894 MiB, then 733), and one version in a stage at a time.
- A small budget has fewer readers, less credit and smaller waiting batches (`upcoding`, 10 million claims: 168 MiB, then 142).

Each row is one run at 6d56580 or just before, with 4 workers of 4 threads, on a 32-core host with a load average of 70 to
170. So it gives CPU seconds, and not times. Each pair gave one digest. At 100 million all but `calibrate` ran 4 iterations.
`bench/cluster memory NAME --claims 100m --seed 11 --cores 16` makes such a pair.

| | claims | free: MiB, CPU s | budget | peak | CPU s |
| --- | --- | --- | --- | --- | --- |
| `calibrate` | 100 million | 1,430, 114; 1,450, 99 | 357; 362 | 302; 306 | 188; 193 |
| `rings` | | 744, 35 | 186 | 162 | 63 |
| `upcoding` | | 1,352, 80 | 338 | 305 | 121 |
| `bursts` | | 1,439, 38 | 359 | 351 | 44 |
| `ledger` | | 1,776, 58 | 444 | **460** | 155 |
| `calibrate` | 10 million | 260, 14; 257, 12 | 65; 64 | **79; 80** | 26; 26 |
| `rings` | | 271, 8 | 67 | **91** | **80** |
| `upcoding` | | 580, 23 | 145 | 142 | 40 |
| `bursts` | | 348, 15 | 87 | **92** | 23 |
| `ledger` | | 355, 12 | 88 | **110** | 38 |
| `reach` | | 419, 22 | 104 | **127** | 66 |

The floor is now about 80 MiB. Of that, 12 are in use in the loop; the rest is what each thread's allocator holds, and code.
`rings` pays for its tiny budget as it did before (60 CPU seconds). `backlog`, which reads its prose in every iteration,
keeps within a quarter but takes 8 times the CPU. A spilled carried table still builds its index in every iteration.

**Part of this gain is only in the figure.** The kernel counts 50 to 65 MiB of the program's pages to each worker, though
few are in use and the workers of a host share them. Over the line, and when idle, a worker now unmaps them, as the kernel
would under a hard limit. That frees nothing by itself. Without it the peak was 114 MiB in place of 82 at 10 million claims,
and 301 of 348 at 100 million (10 iterations).

How much is mapped depends on how the system caches the file. With a budget of 128 MiB, one binary peaked at 113 to 117 MiB as the linker had written it, and at 129 to 131
as a copy, most likely because that was cached in huge pages. Each peak came before the first row, with up to 102 MiB of program. So a worker within 64 MiB of its budget
also unmaps it around compiling and planning. For a copy of a less optimized build, doing so only afterwards left 114 to 119 MiB (3 runs), as compiling alone maps 40.
Doing so beforehand too, and without the usual 20 ms in between, gave 106 to 110 (6 runs).

What did not help:

- Giving freed memory back after 10 ms, and not only at the line: 37 CPU seconds against 32, for about the same peak
  (24 million claims, 2 workers, 200 MiB, two runs each). It was removed in f5a0450.
- Counting 24 bytes for each row of an index: `ledger` peaked at 434 and 445 MiB of 444, but `calibrate` took 236 CPU seconds.

**An idle worker** (5 to 10 s without a run) has ended its compute threads, and gives back all but its prepared tables. After
`bench/wide fleet calibrate --claims 1m --workers 32` it had 28 MiB (at most 37), 19 of them its own. Most of that gain is
the program's pages again: the worker's own memory fell by a quarter or so.

## One huge value, and a full disk

A claim is made between batches, and `repeat('x', 2000000000)` needs only one. A limit for each batch would make a row's
fate depend on its neighbours. So the few functions that can give far more than they are given are sized row by row before
they run, and fail above a fixed limit (`columns/src/plain/growth.rs`). If only the rows together are too large, they are
evaluated in halves, and what they then pile up is claimed as usual. The same halving guards a join or an `unnest` that
repeats a large list. This took about 0.6% of a profile of `calibrate`. `tests/test_memory.py` has the cases. They also
showed that an aggregate did not count its keys' text. Not bounded: the time that one call takes, such as `levenshtein` of two huge texts.

Spilling leaves an eighth of the disk free, and at most 1 GiB, so that runs can still save. A run whose rows then fill the
memory too is paused. The first limit was 4 GiB, and paused an honest run on a host that had about 5 left.

Such a pause used to last until `baton resume`, even if something else had filled the disks and had since been removed. Now
the record names the workers that could not spill, the search for runs without a coordinator asks them to spill 1 MiB, and the run
is queued again if one can (`coordinator/full_disks.rs`). A run that fills the disks itself passes that trial at once, so each
attempt that saves nothing doubles the wait before the next. Comparing free bytes with those at the pause would spare such a
run its attempts, but would miss a disk that was broken rather than full. If all the named workers have left for good, the
run still needs `baton resume` or more memory.
