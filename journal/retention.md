# Letting old versions go

## The problem

Nothing that a run had saved ever went. Its head listed every segment, every commit proved every file, and the loss of one
file was mended by computing all again from version 1. After a month that takes days, if the batches are still there.

## Where a replay begins

| option | verdict |
| --- | --- |
| Make every checkpoint irreplaceable, and never replay | Each commit would wait for `f + 2` disks in place of two, to guard against a rare loss. |
| When versions are due to go, compute the checkpoint after them with a scratch run | No checkpoint is kept back, but every iteration is done twice. |
| **Keep a checkpoint back now and then, and copy it to `f + 2` machines when it becomes the oldest** | Keeping it back costs one small file, as its carried rows are there already. The copy is made beside the saver. |

A checkpoint is kept back after every half of `retain.versions`. So between one and one and a half times that many stay, with two or
three old copies of the carried tables. Quarters would save a sixth of the output, and take two more copies of those.

One fenced write sets the record's `oldest`. It was all that readers, forks and replays needed, since a fork already had a version before its first.
The saver drops the old segments in its next checkpoint, so no commit waits for any of this.

**Irreplaceable files now expire by their names.** They had stayed for as long as their run, since no list names them all. Now the version in
the name is the last that needs the file, and 1 still means for good. A worker compares it with the confirmed record and reads nothing else.
A copy that a dead coordinator left half made goes by the same rule.

**Databases** are asked in a new session, as they are before a `delete`. One that does not answer has nothing. While it holds versions up, no more than four checkpoints are kept back.

**Readers.** A request for a run's first version gives the oldest, as it did for a fork. Any other version that has gone is refused,
because a follower must not skip one in silence. A version stays for at least 2 s, or no follower could keep up with a quick loop and a small `retain`.

## Deleting carried rows

A deleted row is saved as a change like any other, and a restore drops a key whose newest change is that. Forcing a snapshot instead
would have needed all workers to agree on it, and would have written the whole table in each version that deletes a row.

## Wrong guesses

- A worker that takes a snapshot need not save what it has deleted. But workers decide alone, and a snapshot replaces earlier files
  only if all take it. Deleted rows came back after a restore, in all 8 seeds of the simulator's story.
