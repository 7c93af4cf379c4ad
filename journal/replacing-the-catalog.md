# Putting the catalog on its one rule

**Problem.** [The rule](the-catalogs-rule.md) speaks of batches, reports and one swap that loads a copy. etcd has small transactions, runs
commit every 400 ms, and folders of disk format 8 hold witnesses' records. `crates/cluster/src/mirrors` bridges that.

## The choices

| question | chosen | the other way, and why not |
| --- | --- | --- |
| How is a batch known? | A write goes to `staged/KEY`. A batch is all that is staged, and the transaction that confirms it moves the values to their keys. | The plan was to write in place and log each key under the next batch's number. Then a worker that cannot confirm has no older value to show, which is what the watermarks were for. |
| What do workers go by? | The newest write, staged or not. Only clients and removals wait for a confirmation. | If every call waited, a run could neither keep its coordinator nor say why it waits while mirrors are down. |
| Who cuts batches? | Whoever cut the last. Others ask it, and take over if it misses a ping. | Any worker may, and that is safe. But two at once spoil each other's batch. |
| How many calls is a batch? | One read, one sync and one write: the confirmation also cuts the next. | |
| Who is a mirror? | Below ten machines every worker, and from then on one on each. | With one on each of a few machines, the death of one worker counts as that of its machine. |
| Who gets a batch? | `f + 3` machines, first those that had the last. One that is behind gets the changes since, or else reads a snapshot. | All of them: 1,000 syncs for each batch. |
| How is a copy loaded? | In place, while the catalog counts as empty. Only what differs is written. | Under a new prefix, which every reader would have to follow. |
| And after more faults than the rule allows? | A worker that knows of a batch which was left behind puts its runs back (`rescue.rs`). | Nothing is promised there, so it could have gone. But histories such as a backup of every listed machine lost no run before, and must not now. |

## The migration from format 8

Each worker gives the closed catalog the records, members and revocations of its disk where those are newer, and then reports. The founding
waits for every witness, or for `forget`. Each step may be repeated, and a worker keeps its old files until it has noted a confirmed batch.
`tests/formats` kills the first start at five different writes.

## Results

| | fc3fce1 | with mirrors (fd2870d) |
| --- | --- | --- |
| every node is killed, and one machine of 20 stays dead: the time until eight streams have all saved again | until `baton forget` | 3.2 to 3.5 s |
| the same with two of 40 dead; and with the catalog's disks emptied too | until `baton forget` | 3.4 to 4.0 s; 2.4 to 5.0 s |
| lines of Rust in `cluster`, `catalog` and `protocol`, with tests | 19,015 | 20,243, and 1,896 in `mirror` |
| the largest circle of files that use each other, in `cluster` and in all three | 23 and 23 | 3 and 6 |

The times are three runs of `bench/power_cut.py`, with three etcd members and the workers on ten cores of a busy host. They count from the start of the processes.
One more run was stopped before its power cut, as etcd had been losing its quorum for a minute. The host's disk had stalled at other times; this was not traced.

**The aim of 2,000 lines fewer is missed.** `cluster` has as many as it had. `protocol` has lost 1,000, and gained more for other features.
A later search found nothing left that only the witnesses needed. Nor did the compiler, with every public item of these crates marked as deprecated: only four functions had no use in the
product, and those serve tests or the next release. The roll call, the canvass, the second member's check of each answer and the launcher's reading of etcd's files
look as if the mirrors covered them. But each keeps a promise in a history that the mirrors do not help with, and that has a test.

## What it costs

- A confirmed write is two writes to etcd, not one. A stream's versions wait for that, so their batches are pinned 16 ahead, not 8. With 8, the tenth of 16 versions
  in flight opened 0.2 to 0.5 s after the batches came, and once over 1.5 s; the witnesses took 0.2 to 0.4 s, and once 0.8 (six runs each, in pairs, on an overloaded host).
- Pinning further ahead was not the cure that it seemed. A batch that was looked for too early was never pinned ahead again, so after a wait each of the next 16
  versions had a write of its own: 0.4 to 0.6 s each on a busy disk, and the test of 200 markers failed again. Such a batch is now looked for whenever a version opens.
- With no spare machine, a restart of the catalog waits for every machine, even if the workers have kept running. Before, one could be absent then.
- With spare machines, two survivors no longer carry on. The tests of that run with `BATON_SPARE_MACHINES=0`, and each has a twin under the default.
- [Machines that join a fleet of two](bugs/N-cluster-newcomers-wait-for-one-of-two-machines.md) still wait for both. That is line 5 of the rule.

## Wrong guesses

- **A drain lost saved versions.** The old code ended a handover with a check of the term, which went with the witnesses. The guess was that a worker which
  cannot talk to its peers until it has their tag also knows of a restore by then. It had the tag half a second earlier, and in that time handed its files to peers whose
  record lacked them. Seed 3067000005 of `outdated_drain` showed it, once other changes had shifted its timing. A handover now counts only if it
  begins and ends in one term that lacks nothing of this disk. The check after it alone is not enough: a rescue may end between the peers' removal and that check. 400 seeds pass.
- **The first rescue was taken for the last.** A worker that is sent no batches knows only the one that it noted at its start. So a mirror with a stale copy could
  set it free, and it then removed the files of a run that only a newer copy had. Reading the tests of recovered runs for what they leave to chance showed that, and the story `stale_copy` lost the files.
  Standing still until every mirror is back would let one dead machine keep all others off the roster. So only the files wait (`old_files.rs`), as [they did before](bugs/N-catalog-a-recovered-run-lacks-files.md),
  and so does a drain. A mirror that the catalog had enrolled or forgotten before is not waited for.
- The plan put `mirrors/` and the migration at 1,320 lines. They have twice that: catching up, snapshots, scrubbing and the choice of whom to ask are not in the rule.
- It had the launcher's reading of etcd's files go, some 850 lines. Tests that lose every worker's disk rely on the catalog's last one, so that stays.

## `etcd-client` 0.21

Tried against etcd 3.4.23 and 3.6.17, without TLS: 500 transactions at once and a watch share one socket, and every header has the Raft term
that the stamp needs. `--host-whitelist` does not stop it. A list of 5 MB fails until its limit of 4 MiB is raised, or the list is paged.

- It runs `protoc` while it builds, and `protox`, in Rust, works in its place. Cargo cannot build one dependency's tool for another. So set
  `PROTOC` in `.cargo/config.toml` to a script that hands over the compiled description (44 KB), or the README needs a third tool.
- It changes the features of `tower` and `hyper-util`, so DataFusion is built again. Add it before anything else.
- On one connection a dead link holds up every call, so it needs HTTP/2 pings.
