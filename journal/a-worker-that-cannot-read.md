# One worker cannot read the input

Every worker reads its part of a run's input by itself, from a shared folder or from S3. This entry is about what a run
does when one worker cannot, while the others can. [inputs-by-content.md](inputs-by-content.md) later extended it to
missing mounts and stale copies.

**Problem.** An independent check cut one of five workers off from S3 for 88 s. Every run that had it in its worker group stood
still throughout, and said `running`. A failed read counted as a retryable failure of that worker: two of those had it left out, and four
made a coordinator resign. But each took 17 to 28 s to time out, and the worker was the coordinator.

All three rows are single runs of `python -m faults.ordeal s3`, on a busy 32-core host.

| what was done | waits of over 8 s during the cut |
| --- | --- |
| nothing | all 88 s |
| one failed read is enough. The worker's name goes into the record, so that the next coordinator leaves it out for 30 s | 9, of up to 17 s: each new run found it out for itself, and a long one took the worker back |
| **also, the worker remembers the data root, tries it in the background, and tells every coordinator that asks** | 2, of 31 and 15 s, both ended by its first timeout |

The record still has the names, as a store may answer the probe and yet refuse one object. If over a third of a worker group
cannot read, the store itself is taken to be down, and the worker group stays whole: a worker group of the two that had not noticed yet
would lose its prepared tables, and might not have room for the run.

The first timeout is not shortened. A slow store and a cut one look alike until then.
