# Large sinks are sorted and saved where their rows are

A sink is a workflow's output: in each iteration it gets some rows, which must be sorted, made durable on two machines, and
then given to clients. This entry explains how that work was moved from one worker to all of them.

**Problem.** Every row of a sink went to the run's coordinator, which sorted the rows, hashed them, and put them into the
checkpoint. The worker that served a client then loaded a whole version, turned it into Arrow, and sent it as one answer.
With 10 billion claims on 320 workers of 3 GiB, `bench/workflows/export.yaml` paused in its first version, because its
sink outgrew the coordinator. But most sinks have a few thousand rows a version, and those must not get slower.

## The design

[The architecture](../crates/README.md#large-sinks) has the steps. These were the choices.

- **A small sink is its own sample.** A sample sort has two more rounds of messages than sending rows to one worker. Here
  a worker with few rows sends those in place of a sample, and is done. So a small sink costs one message from each worker,
  as before, and has no file or fsync of its own. No estimate decides between two plans: a sink may have ten rows in one
  version and 100 million in the next.
- **The exchange is not an edge of the plan.** An edge would have brought flow control and the grid for free. But an edge
  sends markers on all its channels in every version, also when it carries nothing, and every worker would have had to wait
  for the coordinator's word that the sink is small. So the sort has five messages of its own, on the epoch's links, and one
  window of credit for each sender. For the same reason an owner reports its files in a message of its own, and not in its
  `Checkpoint` marker, which may have left before it learns that it is an owner.
- **Splitters come from a sample, and never from the version before.** Reusing splitters would save a round trip, which the
  loop does not wait for anyway, and would need the sample as a safeguard. This was reasoned out, and not built.
- **A random number breaks the last ties.** The order covers all columns, so only rows that are equal throughout can tie,
  and those can be swapped without anyone noticing. A sink of one repeated row is shared out as evenly as any other.
- **The run's digest adds up the rows' hashes.** A replay must match the digest in the run's record, and may have other
  workers and so other ranges. The order of the rows follows from the rows, so a sum says as much as a hash of the sequence.
  It uses the 64-bit hashes of the joins, which take `-0.0` for `0.0`. `baton digest` is unchanged.
- **Readers ask for rows by offset.** The file's name is a hint. A download that is in the middle of a version goes on,
  even if that version is lost and computed again in other ranges.
- **No list says which files are alive.** 100 versions of 1,000 files would have made the head 3 MB, and every worker reads
  the head every second to find its garbage. The names are in the segments instead, and a file is alive if the epoch that
  wrote it is the one that saved its version. We first compared epochs by their numbers. The simulator found, in its first
  420 seeds, that a catalog that goes back in time uses a number twice, and garbage then stayed for good. Now it is the fence.
- **The first copy stays on its writer.** That saves a third of the traffic, tells a client whom to ask, and lets a worker
  restore its carried rows from its own disk.
- **Rows stay in their wire form until the client.** The worker that serves them reads a file and sends it.

## Carried tables

They were already written by their own workers, and only the changed rows were. Three things were mended.

- A snapshot was taken every sixteenth version. A table whose rows all change, as in `rings`, therefore had up to sixteen
  copies to read and shuffle after a failure. Now a snapshot is taken as often as that adds at most a quarter to what is
  written, which for such a table is in every version, at no cost.
- The files were restored by whichever worker's turn it was. Now their writer does it, if it is alive.
- A worker that could not store its rows sent them all to the coordinator. Now it keeps trying, and the run says why it waits.

## On real machines

These are single runs on 10 machines of 8 cores, with synthetic claims, and the client on an eleventh. The commands were
`baton submit`, `baton results --follow` and `baton explain`, whose last line has the busiest worker's share. `export` and
`tied` ran for one iteration on 2.9 billion claims. `tied` is `SELECT greatest(region, 60) AS region, channel FROM claims
WHERE claim_id % 25 = 0`, ordered by `region`, so it has only a few distinct rows.

| run | workers | sink rows | the iteration, with sorting and storing | the busiest worker, over its even share |
| --- | --- | --- | --- | --- |
| `export` | 319 of 900 MiB | 123,012,500 | 5.6 s | 1.11 |
| `export` | 80 of 3 GiB | 123,012,500 | 5.2 s | 1.04 |
| `tied` | 80 of 3 GiB | 116,000,000 | 0.6 s | 1.08 |

The two runs of `export` gave one digest. The first had 32 workers on each machine, and lost two epochs to silent workers
in its first ten seconds, long before it had rows for its sink. On the 80 workers, 20 iterations of `daily` and of `offices`
on 2.5 billion claims, and 5 of `rings` on 1 billion, each finished in one epoch. None of this was run on 10 billion claims.

Two things went badly.

- **The download took 42 s, at 84 MB/s,** with every processor nearly idle. That was also the rate of one request between two
  of these machines. Each owner had neighbouring ranges, and neighbouring owners were on one machine, so the client's 16
  requests all went to one machine at a time. Ranges are now dealt out across machines, and the client makes 32 requests. **That
  change has not been measured on real machines.**
- **The disks held 16 GB, where three copies are about 12.** A writer asks further machines when those it has asked are slow,
  which is the likely cause when all write at once. Such extra copies stay until the run is deleted. This is not mended.

## Processor time on one host

`all_flagged` on 10 million claims has 9 million sink rows. The figures are from `perf record baton run
bench/workflows/variants/all_flagged.yaml --workers 4`, on a host that was busy with other work, so they are rough.

| how the client writes integers to Parquet | the client's encoding threads | files |
| --- | --- | --- |
| the library, plain and then Snappy | 3.4 s, with the kernel's time | 256 MB |
| the library, as packed differences | 2.7 s, with the kernel's time | 149 MB |
| `client/output/numbers.rs`: differences in whole bytes, and levels as bitmaps | 0.7 s, and 1.2 s in the kernel | 230 MB |

So we keep our own encoder for numbers and for lists of numbers. The library still writes all other types, and all columns
with `BATON_KERNELS=plain`. Most of the kernel's time was the first touch of memory by 32 threads, so there are now at most 8.

Giving each version to the coordinator as one range (`BATON_SINK_BYTES_PER_WORKER=16MiB`) took 9.5 and 9.7 s of user time
for the whole run, against 10.0 and 10.3 s with four ranges. So cutting a sink of 7 MB costs about 5%. We kept the limit at
4 MiB, since one range leaves all the sorting to one worker.

In `calibrate`, with 3,200 rows a version, the sink was about 1% of the workers' busy time before and after. The client's
threads fell from about 0.7 to about 0.4 s.

Against commit 05b55ff, in turns, a whole `baton run` of `all_flagged` took 15.3 and 14.9 s of processor time, where that
commit took 28.3 and 30.1 s, with the same digest. The host was heavily overloaded, and the new binary also had the faster
loading and scoring of the same period, so only part of that gain is the sink's. `bench/against` repeats the comparison.
