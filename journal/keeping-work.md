# Keeping what has been read and prepared

Before its loop, a run reads its inputs in pieces called splits, and turns them into prepared tables. This entry explains
how that work now outlives a failed epoch, the run and the worker's process.
[resuming-a-shuffle.md](resuming-a-shuffle.md) does the same for rows that cross the network.

**Problem.** On 320 workers with 10 billion claims, one destroyed machine added 37 s to a run, because every survivor read
all of its input again. A table was kept only when it was complete, so a failure while loading lost all of it. A second
workflow over the same claims read them all again, and so did a fleet that had been restarted.

## What we chose

**One cache holds everything** (`runtime/src/memory/cache/`). An entry is one column of one split, one split or shard of a
prepared table, the matches that a join has fetched for one batch of keys, or one wave of a shuffle. All entries are
named by their contents, and the least recently used goes first. [cache-keys.md](cache-keys.md) lists the keys.

**A part of a table is kept when its lane ends.** A new epoch builds only the missing parts. Calibrate also needs
`SELECT DISTINCT region FROM claims` for its first state, which is not kept by split. So a lane now leaves out the operators
whose results are already there, and the scan leaves out their columns.

**The cache and the prepared tables share their columns.** The scan compacts a column as a prepared table would have, and
marks it so that compacting it again returns the same column. The column carries its own charge against the memory
budget, which is released when its last holder drops it. We considered a map from buffer addresses to reference counts,
which needs a global lock; and counting shared columns twice, which would have evicted them to free nothing.

**Fetched columns are kept row by row, under the digest of a batch's keys.** A prepared table can then share them too, and
nothing has to be assumed about splits or the order of rows. Keeping each window's answers by distinct key would have been
a second copy. The price is that only joins on one integer with at most one match are kept, and only in memory.

**Splits go to the worker that has them.** When it joins an epoch, each worker reports the splits of which it has rows or
columns, at about 20 bytes each. A holder keeps its splits up to an eighth above its fair share, or a half if the rows are
shuffled afterwards. The size of a split used to depend on the input alone, which gave a wide run too few: 128 splits for 320
workers. It now aims at 16 or more for each worker, so that one more slows a survivor by a sixteenth. To find the same
splits with another number of workers, each key holds the size that the input was cut to, and a run adopts a size that the
workers mostly hold.

**Splits whose rows stay can be stolen and moved.** The loop works on such rows in every iteration, so a thief may go only an
eighth above its share, and only a worker that is more than an eighth behind is stolen from. A cached split is never stolen.
When shards move off a slow worker, its splits are now copied in proportion while the loop goes on. Before, the next epoch
read them again while every worker waited.

**The disk is written when nobody is waiting.** Files are encoded and written by a thread with the lowest priority, while the
worker has no run, a mebibyte at a time so that no dirty pages pile up in front of a checkpoint's fsync. We did not write
during the load: by arithmetic that is 5 GB a machine at the target size, and it helps only a machine that comes back
within the same run. Columns are written before tables and outlast them, as a machine with 8 GiB of disk has room for only
one of the two.

**A damaged table costs one epoch.** A worker offers its files without having read them, because most are not needed: a run
whose claims are all prepared does not need the policies. If a file then fails its checksum, the epoch ends, and that
coordinator's later epochs use no table from any disk. Otherwise a power cut could cost an epoch for each worker. A damaged
column costs only its own read. Files are valid for one build of the program, as the fingerprints come from derived hashes.

## Measurements

These are single runs on machines of 8 cores, with 8 one-thread workers of 3 GiB on each and 31 million synthetic claims a
worker, at f577ebd. The command is `bench/fleet calibrate --claims 2500m --workers 80 --iterations 40`, with the claims and
workers of each line. "Read" is the growth of `baton_scan_source_values_total` on the machines that are left at the end.

| machines | what happens | first saved version | in all | values read | digest |
| --- | --- | --- | --- | --- | --- |
| 10 | nothing | 11.0 s | 16.8 s | 26,260 million | 43993799 |
| 10 | one is destroyed while loading | 12.5 s | 19.2 s | 26,259 million | 43993799 |
| 9 | nothing | 8.7 s | 14.2 s | 23,634 million | e46d4542 |
| 9 | one is destroyed in the loop | 9.8 s | 21.2 s | 23,633 million | e46d4542 |
| 8 | the coordinator's is frozen in the loop | 9.6 s | 21.6 s | 21,007 million | ee3fcfcf |

So the survivors read the dead machine's share once, and nothing else again. The first line was the first run on new virtual
machines, which are slower to provide memory, so the second line's true cost is nearer to 5 s than to 2.4 s.

A later build, with the first two mistakes below mended, ran on 8 new machines with 2 billion claims. Calibrate saved its first
version after 10.0 s, and had the digest ee3fcfcf. Logistic (`bench/fleet logistic --iterations 3`) followed at once. It saved its
first version after **6.3 s**, read nothing from the source or from disk, found all 2 billion matches in the cache, and
sent 0.1 GB over the network where calibrate had sent 10.6 GB.

**On one host** the cache costs no processor time that we could measure, and 9 bytes a claim. Calibrate with 5 iterations over 40
million claims in Parquet, on `baton up --workers 2 --threads 3`, took 5.1 and 4.8 s of user time both with the cache and
with `BATON_CACHE_MEMORY=0`. System time varied from 1.8 to 6 s in both, as the host was busy. The workers' peaks added up to
2.50 GB with the cache and 2.15 GB without. The difference is the columns that calibrate reads and does not prepare: the
policy's id and two texts. Writing 1.6 GB of files afterwards took 3.5 s of processor time. The workers of `baton run` serve
one run and are gone, so they cache no columns and write no files.

## What we got wrong

- We let a run's own prepared rows evict anything. Logistic's table is larger than a worker's memory for tables, so near
  its end it evicted the columns that it was about to read, and read 7% of them from the source again. Its rows had to be
  spilled anyway. Now they are spilled first.
- We turned the cache off for runs that the planner expects not to fit in memory. Rings at the target size is such a run,
  although it fits, and it read everything twice after a death. Now such runs use whatever memory is in fact spare.
- A thief could steal while it was below its bound, and so end above it. The next run then took a split away from it. A test
  that counts every value found that.
- We let the files of prepared tables outlive a deleted run, and two older tests of `delete` failed. Now a table's file is
  named after a run, and goes when that run is deleted. Columns are copies of the inputs and belong to no run, so they stay.
  A worker that is away until the run's tombstone has expired keeps such files until they are evicted.

## Not done

A worker does not get a column from another worker's cache, not even on the same machine. So a split that changes hands
between runs is read from the source again. Columns that are evicted before the worker has been idle may never reach the
disk: a fleet that was restarted straight after calibrate and logistic had 56% of calibrate's values there.

## Boxes

A loop that [skips settled rows](settled-rows.md) makes a few passes over all its rows, each for a box of states. On 320
workers with 10 billion claims those passes were 40% of the loop, and each new epoch and each run made them again.

What a pass finds holds for every state in its box, whichever version or run that state belongs to. So a stage's boxes are
now an entry of the cache (`runtime/src/memory/cache/skippers.rs`). An epoch borrows them, and they go back when the loan
is dropped. That also covers an epoch that ends in the middle of a pass.

- **A box serves only the same stage over the same rows.** The operators are compared by equality, the prepared tables that
  they join by their fingerprints, and the source's batches by their addresses. The state needs no key, as each version
  checks it against the box.
- **Splits that a worker gains are added as rows in doubt.** The next narrow box settles most of them. We considered a
  second set of boxes for the new splits, whose results every version would have had to combine. A worker begins again if it
  has lost a split, or if more than a sixth of its rows are new.
- **The widest boxes are kept after the state has left them,** the earliest first, because a second run starts from the same
  state. Their copies take at most a seventh of the table, and are counted against the memory for tables. They are dropped
  if that is short. Narrow boxes are made again, as they read only the rows that a wide one has left.

These are runs of `calibrate` on 40 million synthetic claims, one after another on a cluster of 2 workers of 3 threads with
`BATON_CACHE_DISK=0`. The host was busy, so the first runs' times mean little. The time and the rows of the passes are
`settling_s` and `settling_rows` in `baton explain RUN --json`.

| | processor time | time in passes | rows in passes, for each claim | peak bytes a claim so far |
| --- | --- | --- | --- | --- |
| before: first run | 12.5 s | 3.6 s | | 49.9 |
| second and third | 8.2 and 7.2 s | 3.1 and 3.3 s | | 50.1 |
| after: first run | 8.8 s | 2.8 s | 3.41 | 51.4 |
| second and third | 5.2 and 4.8 s | 0.7 and 0.5 s | 0.45 | 51.9 |

With 12 workers and 8 million claims, the passes read 3.0 rows for each claim in the first run. They read 1.4 in a second run
that lost a worker in the loop, and 1.3 in each of two more. All four outputs were the same. So the boxes that are kept do
not always spare a later run every pass over the whole table.

This has not run on a fleet. `tests/faults/test_settled_rows.py` counts the rows in passes after a death and in a second run, and
checks that a run with another start, another comparison or another joined table makes its own passes and is right.

That test failed in 7 of 40 runs, each time with one further pass over a survivor's rows. We guessed that the old epoch still held the loan, but a log showed it
back within 3 ms. The cause was a job that looked at a version's state just after its epoch had ended. Every evaluation fails by then, and the skipper took
that for a state of another shape, and left its box. It now draws no conclusion from work that is no longer wanted. None of 100 runs then made that pass.

The heir of a shard still begins again if it joins that shard and its own into one part, as the rows of a sharded stage must keep their order.

The indexes of a prepared table that every worker has, such as the providers, already stay with the cached table. An index
of a sharded table is built again in each epoch if the worker joins several shards into one part.

## The bytes after a death

On 40 machines, a run of `calibrate` that lost a machine while loading seemed to join 14.2 billion rows in place of 10, and
its machines sent 140 GB in place of 70. We first blamed the recovery, and were wrong on both counts.

The join had 10.0 billion rows. The 14.2 billion were those of two comparisons above it, which the kept splits went through
again on their way to `SELECT DISTINCT region`. That cost about 5 thread-seconds of 3,000. At most 1.1 billion rows were
under way when the epoch ended, and had to be fetched again.

The extra bytes flowed at about 2 GB a second, before the loop and in it alike. The run before had saved a sink of 7 GB, and
had been deleted. In a fleet of that size a worker can take most of an hour to read a run's record again. The few workers that
had heard of the deletion removed their copies. The other holders found those copies lacking and sent them again, in every
round of repair. Now a holder asks the run's witnesses before it sends a file, and so learns of the deletion itself. We
reproduced this on one host (`tests/faults/test_large_fleet.py`), where ten workers were still writing 2 MB a second
minutes after the deletion of a small sink. We infer that it was the cause on the fleet, where we did
not trace the traffic.

That test also found a fault that had nothing to do with repair. A submission asked up to eight other machines what they
see of its inputs, and drew them from all listed members. In a fleet that listed thousands of drained workers, it asked only
those, and was refused. Members that drain are now asked last.

## Two memory figures that we have not mended

**Logistic spills.** We ran `calibrate` and then `logistic` over 62 million synthetic claims, on 2 one-thread workers of 3 GiB,
which is the fleet's share for each worker. Logistic found all of its columns in memory, and each worker spilled 308 MB. Its prepared
table takes 62 bytes a claim, or 1.9 GB on each worker, and prepared rows may take 1.7 GB of such a worker's memory. So the cache is
not what makes it spill. Setting up its lanes took 0.5 s, against 0.05 s with no limit on memory, probably because a new
lane first makes room. A narrower table would mend both.

**The cache adds about 7 bytes a claim to calibrate's peak.** With 100 million synthetic claims on 2 workers of 3 threads, the
peak of a first run was 45.7 bytes a claim, and 39.1 with `BATON_CACHE_MEMORY=0`. The prepared table does not share the policy's
id, the claim's type and its channel. Dropping such columns once they are on disk would not lower that peak, as the
disk is written only after the run or after 30 s. They have to be written while the claims are loaded.

We built that, and did not keep it. A column that nothing used, of a split whose other columns a table shared, was written at
once and then left memory. The peak fell from 45.0 and 46.5 bytes a claim to 39.5 and 39.8, with no processor time that we
could measure on a busy host. But three tests of `tests/faults/test_cache.py` failed. After a death the survivors read those columns
from disk, and when the disk filled, a later workflow read some of them from the source again. So the lower peak would have
cost the assurance that a column which fits in memory is read only once. `BATON_CACHE_MEMORY=0` remains the way to the lower peak.
