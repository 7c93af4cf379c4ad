# Large sinks are sorted and saved where their rows are

A sink is a workflow's output: in each iteration it gets some rows, which must be sorted, made durable on two machines, and
then given to clients. This entry explains how that work was moved from one worker to all of them.

**Problem.** Every row of a sink went to the run's coordinator, which sorted the rows, hashed them, and put them into the
checkpoint. The worker that served a client then loaded a whole version, turned it into Arrow, and sent it as one answer.
With 10 billion claims on 320 workers of 3 GiB, `bench/workflows/export.yaml` paused in its first version, because its
sink outgrew the coordinator. But most sinks have a few thousand rows a version, and those must not get slower.

## The design

[The architecture](../docs/architecture.md#large-sinks) has the steps. These were the choices.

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
