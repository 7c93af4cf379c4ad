# The allocator

This entry is about the memory allocator in Baton's workers. It matters for speed, because expressions are evaluated by
kernels, small loops over one batch of a column, which allocate and free buffers all the time.

Every kernel allocates its result, and most results live for a microsecond. Baton uses mimalloc, with three changes.

**No pages of 4 MiB** (aa9c20d, `.cargo/config.toml`). Turning them off cut resident memory by 100 to 220 MB a worker, and
halved the time in the kernel. We took this for turning off the kernel's huge pages, but mimalloc still asks for those. Only
a worker that is short of memory, or idle, does without them, and keeps 1 MiB of free blocks a thread in place of 4.

**The block that was freed last comes first** (014b252, `crates/columns/src/allocator.rs`). mimalloc hands out all blocks
of a page before it reuses one, so temporaries wandered through more memory than the cache holds. Each thread now keeps a
stack of free blocks for each size. No figure was kept for that step. The stacks were at first lists through the blocks
themselves, and 89% of the samples in `alloc` were the wait for a cold block's pointer. Arrays, and giving back only
idle blocks, took the allocator from 7.5–8.5% of all samples to 6.3–6.8% (`calibrate`, 20 million claims, three runs
each, a busy host).

**Blocks of whole pages are aligned to a page.** At 100 million claims a worker held 1,830 MiB, where its columns come to
about 860. Part of that was our own doing: we asked for Arrow's alignment of 128 bytes. mimalloc's large blocks start on a
page anyway, but it does not notice unless asked for exactly that, so it added 127 bytes. A column of 32 KiB then took the
next size, 40. This, and a join on a consecutive key that no longer keeps a hash table and a second copy of its rows, took
the peak to 1,380 MiB: from 77 bytes a claim to 58. The two were not measured apart.

Giving freed memory back at once (`MIMALLOC_PURGE_DELAY=0`) lowers a worker's peak by 30 to 40 MiB at 10 million claims, and
took 15.3 CPU seconds against 12.3 (one run each, a busy host). So a worker does that only [near its budget](spilling.md).
Otherwise it [waits ten seconds](wrong-first-guesses.md#the-operators) while it is busy.

## What an idle worker holds

The test that an idle worker returns to under 50 MiB failed once. Sampling showed that it had long passed only by catching a dip: a worker settled at 49 to 52 MiB, against b5b3acb8's 47, and was lower only just after it had unmapped its program.
Our first guess was that one worker had happened to take all rows into its cache. The shares were the same in every run. A dump of mimalloc's pages gave the parts:

| of 52 MiB | | change | what it gains alone |
| --- | --- | --- | --- |
| the program's pages, shared with other processes | 21 | none: to unmap them more often would pass the test and free nothing | |
| its relocated constants | 5.5 | none: a fixed address would give up the randomization | |
| the cache, and all else that is live | 11 | | |
| files that the scrub had read whole, every two seconds | 3 | it digests a file as it reads it | 3 MiB, and a large file no longer passes through memory |
| free blocks of 12 KiB or more, between used ones | 4.5 | a resting worker allocates them, drops their pages and frees them | 1.5 to 2 MiB; other threads' pages are out of its reach |
| smaller ones | 4.5 | none: each holds a link to the next | |
| of both, those of threads that wait for the disk | | such a thread ends after one idle second, and not ten, which it never reached | 0.4 MiB on one worker, and 3 on the other |

To have every thread collect its own pages gained 0.6 MiB, and was left out. The worker's own memory fell from about 30 MiB to 25. The test is unchanged.

## Is the front end worth keeping?

The stacks of free blocks are 200 lines, much of it unsafe, and their gain had never been measured against plain mimalloc.
`bench/plain-allocator.patch` takes them out, with the rounding to pages, and `bench/allocator` runs both builds in turns (its
help has the commands). These are medians and ranges for 5 million claims and 4 workers on 4 cores, in two series. The host
had a load average of about 100, and both builds had the crates without kernels at `opt-level = 1`, except for the command
itself, into which the allocator is compiled.

| workflow | turns | processor time, s: front end | plain | largest process, MiB: front end | plain |
| --- | --- | --- | --- | --- | --- |
| `calibrate` | 7 | 4.01 (3.84 to 4.28) | 4.34 (3.93 to 5.17) | 193 (188 to 201) | 188 (182 to 191) |
| `calibrate` | 11 | 4.04 (3.37 to 5.76) | 4.50 (3.54 to 5.45) | 190 (177 to 200) | 187 (182 to 193) |
| `rings` | 7 | 4.31 (3.47 to 4.59) | 4.42 (3.66 to 4.69) | 160 (160 to 161) | 155 (151 to 162) |
| `rings` | 11 | 4.29 (3.58 to 4.84) | 4.45 (3.91 to 5.22) | 158 (153 to 161) | 159 (148 to 164) |

The front end stays. It saved 8% and 10% of the processor time on `calibrate`, the workflow that matters most, and 2% and 4%
on `rings`, which is within the noise. It costs up to 6 MiB of peak memory at this size. The ranges overlap, so the size of
the gain is uncertain, but all four medians point the same way. It has not been measured on a quiet host.
