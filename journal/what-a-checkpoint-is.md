# What a checkpoint is, and where it is kept

Partly superseded: [large sinks](large-sinks.md) are now sorted and saved by all workers, and not by the coordinator.

Baton releases an iteration's output only after a checkpoint that contains it is on the disks of two machines. The
checkpoint's files are on the workers. The catalog (etcd) holds one small record for each run, which names the newest
checkpoint. This entry explains how checkpoints are cut, named, placed and removed.

**Problem.** An iteration takes a few milliseconds, and a durable write with a commit takes as long or longer. Saving must
not set the pace. And disks come back old, empty or damaged, so a record of where copies are is soon false.

**Decisions.** These were reasoned out; [earlier-figures](earlier-figures.md#on-one-machine) has what saving costs.

- **One checkpoint at a time, of all versions that are complete.** The other choice, a commit for each version, would be
  hundreds of etcd writes a second for one run. Here a slow disk makes checkpoints larger, and the loop no slower, up to
  256 unsaved versions.
- **One key in the catalog.** We first drew a key for each segment of output, written in a transaction with the record.
  Putting the list in a head file instead left the catalog with single-key compare-and-swap only, and made a record small
  enough for workers to keep copies of it, in case the catalog goes back in time.
- **Files are named by their digest, and no one records where they are.** Everyone ranks the members by a hash of run and
  name, writes to the first three machines that answer, and reads in the same order. Repair needs no catalog write and no
  leader: each holder asks the first three in reach what they lack.
- **Garbage is decided from a file's name and any record, however old.** The name has the epoch and the version, so a file
  that is neither named by a committed head nor newer than it can never be named again. Nothing is removed because the
  catalog does *not* know of it: a deleted run leaves a tombstone.
- **Few carried rows ride with `Checkpoint`; many are written by their worker.** Sending all to the coordinator makes it the
  bottleneck for a large table, and having every worker write costs three fsyncs a worker and iteration for a tiny one.
  At least every sixteenth version is a snapshot, which bounds what recovery reads. [Large sinks](large-sinks.md) have
  since been given to the workers too.
- **What is lost is computed again**, and not waited for. The record has a digest of every row so far, and the replay must
  match it. The digest is of the rows and not of the files, whose bytes depend on how rows were cut into batches.
