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

## A million versions

`bench/endless.py`, once: three one-thread workers on three cores of a busy host, with their folders in memory, built at `opt-level` 1.
It retains 50,000 versions, deletes a carried row in each, and refreshes a changed input every 600. The rows that were left were right.

| | first tenth | second | fifth | last |
| --- | --- | --- | --- | --- |
| an iteration, in ms of all nodes' processor time | 2.42, beside tests | 1.54 | 1.69 | 1.95 |
| the same by the clock | 3.53 | 0.94 | 1.38 | 1.59 |
| all disks, at most, in MiB | 26.2 | 26.9 | 26.1 | 26.9 |
| the workers' memory, in MiB | 320 | 298 | 378 | 441 |
| from the coordinator's death to a saved version, three times, in s | 0.08 to 0.23 | | | 0.09 to 0.31 |

From the second tenth on, an iteration took 1.33 to 1.95 ms of processor time, and more whenever other work shared the cores, as it did in the last.
Two things grow.

- **Memory**, by 38%, until the seventh tenth. From then on it was 433 to 443 MiB. In a second run, without huge pages or refreshes and with 1,500 versions retained,
  it was 91 MiB at version 42,000, 156 at 240,000, and 162 at 400,000. See below.
- **The cache** keeps the columns and tables of every refresh until its own limits push them out. All files together went from 2,210 to 3,179.

## Where the memory went

A debugger read each thread's counters at version 200,000. One worker had 99 MiB, of which 1.3 were in use. Ten threads for the disk kept 17 to 33 MiB of [free blocks](allocator.md) in each worker:
they free what others have allocated, and each kept block holds on to a huge page. Now they keep none. Each line is one run on a busy host, with the three workers' memory in MiB.

| | first tenth | second | fifth | eighth | ninth | last |
| --- | --- | --- | --- | --- | --- | --- |
| 400,000 versions, before | 208 | 251 | 304 | 429 | 478 | 505 |
| the same, now | 199 | 232 | 286 | 288 | 281 | 270 |
| a million, now | 235 | 249 | 237 | 215 | 256 | 289 |
| 250,000, now, with `MIMALLOC_ALLOW_THP=0` | 66 | 74 | 89 | 93 | 95 | 96 |

Over the million it goes up and down, and ended 23% above its first tenth. Two thirds of what is left are huge pages, which stay because they speed up large runs.
What still grew without them, by 10 MiB a worker and ever more slowly, is [K34](bugs/R2-K34-an-endless-runs-memory-grew.md).

## Wrong guesses

- A worker that takes a snapshot need not save what it has deleted. But workers decide alone, and a snapshot replaces earlier files
  only if all take it. Deleted rows came back after a restore, in all 8 seeds of the simulator's story.
- A run's figures can be added up over epochs with the same sizing. A refresh can change the plan without changing that.
