# Inputs are known by their contents

Partly superseded: columns that a workflow cannot read are now [left out of its pins](pins-by-column.md), and files on a local disk
[need no wait](a-cold-start.md#pinning-only-what-can-be-read). A vote now needs [a true majority](bugs/W25-two-partial-copies-outvote-three-whole-ones.md),
and the cache of digests is [gone](bugs/N-inputs-cached-digests-miss-a-write.md).

A run must read the same bytes every time that it reads an input: after a crash, on another machine, and when a later
run reuses its prepared tables. This entry is about how Baton knows that, and about who is believed when machines
disagree. [docs/guarantees.md](../docs/guarantees.md#inputs) states the result and what it assumes.

## The problem

Until 05b55ff a file was known by its size, its modification time and a hash of its last 16 KiB. If the time differed,
the file was still accepted on another host whose copy had a `ctime` before the moment of submission. An independent
check that read this code got wrong answers from it, and lost runs:

- A file replaced with `cp -p` gave a new run the old answer, out of the prepared tables.
- An input that changed between a crash and the recovery gave mixed output, in three ways: a folder swapped in with
  `mv`, which leaves its files' `ctime` alone; a submitting worker whose clock was two minutes fast; and a kept time.
- A Delta table was read with its deleted rows, and subfolders beside a Parquet file were dropped without a word.
- A worker that restarted before its mount was there took "not found" for a change, and failed its runs for good.

## Why the tests missed it

The test of a changed file changed it in the ways that the code looked for. Its file had four bytes, so the "tail" was
the whole file, and no test changed a byte outside a tail. The holes were even listed in the journal as "what remains
open", while the documents promised that a change is always an error, and nobody compared the two. The test of folders
asserted that unknown files are passed over, so it confirmed the defect. Every test and the simulator gave all workers
one folder on one host with one clock, so one machine's view could never differ from another's. The simulator's faults
could not reach inputs at all, because connectors did not go through `Host`.

## What identifies a file

| option | verdict |
| --- | --- |
| Times, inodes and the tail, more carefully | Cannot tell a true copy from a changed file, and every read of every run rests on it. |
| The Parquet footer | It has each column chunk's size, least and greatest value. A value between those can change and leave the footer as it was; the test does so. Page checksums are optional, and are in the pages, so they change with them. |
| A digest of each range when it is first read, saved before anything made from it is released | Reads only the needed columns, and prevents mixed answers. But it cannot see a change between submission and the first read, which for a queued run is minutes. A warm run reads nothing, so it would still rest on times. Not built, so not measured. |
| A digest of each whole file at submission | A reader would have to read all columns to check one. Not built. |
| Digests of blocks at submission, every time | Assumes nothing of the file system. A warm run reads everything. **Chosen in the end.** |
| The same, cached by inode, size, `mtime` and `ctime` | Chosen at first, and [removed](bugs/N-inputs-cached-digests-miss-a-write.md), as it missed some writes. |

To promise anything about the bytes at submission, someone has to read them then. So the price of the choice is one
reading of all columns, the first time that a file is submitted to a worker process that has not seen it. That reading
is spread over the fleet by rendezvous hashing of the paths, so any submitting worker finds the same caches, and a dead
worker costs only its own files. A worker helps only if it sees the very file that was listed, so a stale copy cannot
slip its contents in. One file is digested by one worker. S3 needs none of this: the ETag and version came with the listing.

The cache has the race that Git calls "racily clean": a write in the same clock tick as the one before leaves `ctime` as
it was. Git compares with a clock. Baton instead waits out one tick (20 ms, or 2.1 s where times are whole seconds)
between listing and reading. Inputs of up to 64 MiB are read every time, as that is no slower than the wait.

Blocks have 64 KiB, and grow so that an input has at most 524,288 of them. By arithmetic, 10 billion claims in 540 GB of
Parquet have blocks of 1 MiB and 4 MB of digests in the submission, and each of 320 workers reads 1.7 GB for them. A
reader then reads on average 1 MiB more than it needs for each run of adjacent column chunks. Digests for each column
chunk would avoid that, for twice the bytes in the catalog and a Parquet parser in the first pass. Nothing was measured
at that size.

The split's key and the input's fingerprint are hashes of the pinned files, so prepared tables are now named by content
without any change of their own. That is what keeping them on disk will need.

## What it costs

These are medians of five turns on 10 million claims (520 MB of Parquet, in the page cache), with 4 workers of one
thread. The host was busy with other work, at a load of about 64 on 32 cores, so differences of a few percent mean
nothing. The new binaries also hold other changes since 05b55ff. Times are in seconds.

```
baton gen /tmp/claims --claims 10000000 --streams
bench/pinning examples/calibrate.yaml /tmp/claims OLD target/release/baton "BATON_CACHE_DIGESTS=false target/release/baton"
```

| `calibrate` | cold: accepted | last row | processor | warm: accepted | last row | processor |
| --- | --- | --- | --- | --- | --- | --- |
| times and the tail (05b55ff) | 0.045 | 1.71 | 5.83 | 0.030 | 1.34 | 4.82 |
| digests, cached (dab74dd) | 0.082 | 1.69 | 5.91 | 0.032 | 1.30 | 4.67 |
| digests every time (dab74dd) | 0.059 | 1.64 | 5.81 | 0.043 | 1.31 | 4.97 |

At this size the options cannot be told apart, except in the time until a run is accepted, where the cache's wait of
20 ms shows. The cache is there for inputs that come from disks or a network, which this does not measure.

Streams pay more, as each batch is read once more, with all its columns, and other machines list it. ([Many streams](#many-streams)
has later figures.)

| `daily` | cold: last row | processor | warm: last row | processor |
| --- | --- | --- | --- | --- |
| 05b55ff | 1.02 | 2.01 | 0.91 | 1.78 |
| dab74dd: a version that opens during its batch's early pin begins another | 1.38 | 2.40 | 1.20 | 2.22 |
| it waits for the early pin (kept) | 1.24 | 2.49 | 1.17 | 2.07 |

So `daily` takes 20 to 30% longer than it did. The guess was that the double pinning caused much of that, and the
figures show at most a small part. Having each reader digest what it reads, and send that along with its checkpoint,
would avoid the extra pass for batches, which need no promise about the moment of submission. That is not built.

## Streams

A later batch was pinned without being opened. Now the coordinator gets its digests in the same way, before the version opens
and, where it can, while the version before is running. Reading the code for this showed another hole. When saved
versions are computed again they are compared by their state and their sinks' rows, but not by their carried tables. A
changed batch whose effect had only reached a carried table passed, and gave mixed output later. The digest of the batch
is now part of what is compared.

## Whose view counts

| option | verdict |
| --- | --- |
| The first worker that sees a change fails the run | The old rule. One bad mount loses runs. |
| No read ever fails a run | A changed input would wait for ever, where it should be an error. |
| The other workers try the same read | **Chosen.** One that succeeds proves the trouble local. |

The run fails if no worker succeeds and half of the machines find the file changed or removed. Asking for all machines
would let one dead machine keep the error from ever being reported. A file counts as removed only if the nearest folder
above it has something else in it, since a mount point with nothing mounted is empty. The price is that a run whose
folder was really emptied waits, with that reason, until it is cancelled.

Listing has the same problem, and there a partial copy would give a wrong answer and no error. So a submission or a
batch is compared with other machines' listings, which on shared storage costs one round trip, and a disagreement
goes to a vote. A coordinator that does not see a batch asks others twice a second, or its missing mount would look like a late writer.

## Folders

The old rule read what it recognised and passed over the rest. The new one passes over only what is known to hold no
rows, and refuses the rest by name. A hidden file such as `_a.parquet` is refused because readers disagree about it:
Spark and pyarrow skip it, and a glob takes it. A folder inside a Delta, Hudi or Iceberg table is refused too, as far as
the table's own folder is within the data root.

## One vote is not enough

At first a voter had 2 s, and a copy that no one contradicted in that time was believed. So a timer decided what the input
was: a partial copy on the submitting worker gave a partial answer if the other machines were slow. The simulator's story
missed this because it gave a partial copy no other faults, on purpose. It now does.

Two machines must now agree. After 2 s more machines are asked, but the slow ones are still waited for. We considered
believing a lone copy once all others have answered that they see nothing. But a run needs two machines that can read,
so that would only accept a run that cannot go on, pinned to a copy that no one has confirmed.

Large copies were compared by names and sizes, and are now compared by their digests. On shared storage that costs
nothing, as the machines see the very same inodes and stop there. Where they have copies of their own, each voter reads its
whole copy once and caches the digests. That cost has not been measured.

## A mount that hangs

A call to a dead NFS server does not return and cannot be interrupted. It held a compute thread, the worker went on
answering its peers, and so nothing moved the run. No test had a call that does not return. These were compared by reasoning:

| option | verdict |
| --- | --- |
| The coordinator ends an epoch that makes no progress | It cannot tell a hang from a long step, and the threads stay lost to every other run. |
| A watchdog reports old calls, and the pool replaces their threads | It costs a read nothing. But the stuck thread keeps its lane's memory and locks, and every waiter needs a second way out. |
| Make the call on a helper thread, and abandon that | **Chosen** (`connectors/src/store/folder/mount.rs`). The caller gets an ordinary transient error, and all that follows was there already. |

What is in the page cache is read without a helper, where the file system supports `RWF_NOWAIT`. After one call has been
abandoned, a circuit breaker refuses the others for that data root at once, but for a short trial every 30 s. A limit
could turn a slow mount into one that never works, so it doubles whenever the abandoned calls return after all.

`tests/faults/test_mounts.py` has hangs, `EIO` and `EACCES`, on one worker and on all. The last two needed no change.

## Many streams

The figures above were taken with one stream. `examples/offices.yaml` has 64, which makes 3,840 small files, and it took
nearly twice as long as at 05b55ff. No test failed, as speed is left to the benchmarks. A count of system calls showed the
cause: 241,000 calls of `futex`, where there had been 48,000. The cost lay in waking threads, much more than in reading.
Each batch had two calls to other machines and four jobs on compute threads, and these woke a mount's helper thread ten
times in all.

Three changes avoid that work. None of them changes what is believed.

- **One call compares all of a version's batches** (`crates/inputs/src/batches.rs`). The vote always ended if the first
  machine to answer saw the very same files. That step is now taken for all streams together, and any batch that it does
  not settle gets the full vote. A second machine is asked only if the first has not answered after 20 ms.
- **Calls to a mount may be nested.** A whole listing, with its checks for table formats, wakes the helper once. Each
  inner call starts the time limit afresh, so a slow mount has as much time as before.
- **Small batches are digested in one job**, with one helper for about 4 MiB or 32 files.

These are medians of five turns on a quiet host with 32 cores, in seconds, with the range of the elapsed times. The three
changes were measured only together. The data is from `baton gen D --claims 10000000 --streams`.

```
time taskset -c 0-15 baton run examples/offices.yaml --data D --out O --workers 4
strace -f -c baton run examples/offices.yaml --data D --out O --workers 4
```

| | `offices`: elapsed | processor | `daily`: elapsed | processor |
| --- | --- | --- | --- | --- |
| 05b55ff, without digests or votes | 0.57 (0.55 to 0.59) | 4.22 | 0.37 (0.35 to 0.38) | 2.99 |
| a vote for each stream (b7d1509) | 1.00 (1.00 to 1.07) | 7.83 | 0.44 (0.43 to 0.46) | 3.39 |
| the three changes, and batches always pinned up to three versions ahead (86d1125) | 0.73 (0.70 to 0.74) | 5.19 | 0.44 (0.44 to 0.45) | 3.35 |
| **the three changes alone** (f16bd6c) | 0.72 (0.70 to 0.76) | 5.10 | 0.43 (0.41 to 0.44) | 3.29 |

The last two rows were measured with the changes applied to b7d1509. With the first of them, the calls of `futex` fell to 66,000,
counted on a busy host. Pinning ahead was a wrong guess. Versions open one after another, so it seemed that pinning would
hold up the loop. It gained nothing, probably because the workers have other versions to compute meanwhile, and it was removed.

`daily` has one stream and gained nothing that can be told from noise. `offices` still takes 0.15 s and 0.9 s of processor
time more than at 05b55ff. About 0.08 s of that is a fixed cost of every run, and has nothing to do with streams. The rest
has these causes, as far as a profile on a busy host shows.

- The helper threads have about 6% of the samples. They read and hash each batch for its digests, and list it on two
  machines. Letting each reader digest what it reads would avoid that pass. But the pieces of one file are read by several
  workers, and a read may be repeated elsewhere, so their digests would have to be reconciled. That is still not built.
- A reader hashes the blocks that it reads, which is about 1% of the samples. That is the guarantee itself.
- A reader wakes its helper once for each file, as an `open` can hang and no flag prevents that on every file system. Here
  a split has one file, so one call for a whole split would save nothing.

The screening of Parquet footers and page headers was a suspect too, but none of its functions is among the profile's first 40.

## What is left

- The hang in the tests is made by a preloaded library. No real NFS server has been stopped, and the simulator has no hangs.
- Two machines with the same bad copy are believed if they are the first to answer.
- The cache is in memory, so a restarted worker reads its part again.
