# When to stop believing the catalog

**Problem.** The catalog holds each run's record. If it starts from old or empty disks, it says in good faith that a
cancelled run is still going, or that a run does not exist. So workers keep copies of the records on their own disks, as
*witnesses*. The question is when the catalog must be compared with those copies, and with how many of them.

The number of witnesses that must be heard, and the horizon for tombstones, have since been
[replaced](evidence-for-the-catalog.md).

## The first design, and how it failed

It grew one special case at a time. A worker asked a run's three witnesses after a call to the catalog had failed, after
each etcd election, and for 8 s after its own start. It waited half a second for them, and went on without those that
were silent. A change was acknowledged after half a second too, whether a witness had it or not. Two records were merged
by saved version first, with an exception for orders. An independent check read the code and aimed at it:

| history | what happened | cause |
| --- | --- | --- |
| A run's workers are cut off with a commit pending. The catalog is backed up, `cancel` succeeds, the backup is restored, and the cut heals. | The run went on, in 7 trials of 12. | The pending write matched the restored record, and a higher version outranked the cancel. |
| After a power cut the catalog is old or empty, and the witnesses start 14 s late. | Cancelled, paused and deleted runs went on. A repeated `submit --id` delivered four versions to PostgreSQL twice. | The 8 s were a guess. |
| Simulator seed 503341 at 05b55ff: the catalog goes back a millisecond after accepting a run, and a second copy of the submission is under way. | The copy took the run's place. | The same as the first: a write that was prepared before the restart landed after it. |
| Seed 2282 at 05b55ff, with `long_after.rs` and its loss of the catalog forced. | A deleted run was listed again. | See [below](#when-a-tombstone-may-go). |

**Why the tests missed this class.** They were written around the design's own limits. The simulator started every
machine within 3 s of a power cut, which is under the 8 s. Whenever the catalog went back amid other faults, its checker
excused a lost run, a second run under one id and a delete that was undone, and its clients simply repeated their orders.
No check said that an order must hold. Its workers learnt of the catalog's restart at once, where a real one learns of it
only from an answer, so a stale write was rare. The tests on real processes started all nodes together.

## The rule

> A change is acknowledged once two machines have fsynced its record. A catalog that has started from its disks is
> believed once all machines but one have brought it up to date.

Any two machines and all machines but one have a machine in common. The rest is the first phase of Paxos
(`protocol/src/recovery.rs`). Each recovery begins a new *term*. A witness that takes part promises to acknowledge no
record of an earlier term, and then writes to the catalog whatever that lacks. Records are ordered by term and sequence
number, and nothing is merged. A worker learns of a restart from the answer to its next call, so one stale write can land
on each record. No one is told of it, and it loses a tie against a witness's record. Timers now decide only when a call
is repeated, and when a request is refused.

| option | why not |
| --- | --- |
| wait longer than 8 s | Any limit is a guess, and a boot can take any time. |
| a fixed set of three witnesses for each run, of which two must answer | Only the runs concerned would wait. But a run must go on with *any* two machines, so its witnesses must be replaceable, and the record of the replacement is just what the catalog may lose. The old witnesses would then form a majority that knows nothing. Nor could anyone say who the witnesses of an unknown id are. |
| hear every machine | One dead machine would stall every restart. |
| recover after every etcd election | With 1,000 workers two are usually dead, so each election would need an operator. |
| take long-dead workers off the list automatically | It is safe if a worker that returns is first put back on two witnesses' disks. It would spare operators `baton forget`, and is not built. |
| **all machines but one, and only after a start from disk** | Its price: after such a start with two dead machines, *all* runs wait until one is back or is declared gone. |

None of the rejected options was built; they fell to these arguments. Three things had to be true for the rule to hold.

**A start from disk must be told from an election.** Whatever etcd stores goes back in time with it. So it stores a random
*incarnation* together with the Raft term, which counts only in that term, and each read and write fetches it in the same
transaction. After an election the launchers store it again if a majority of them have been running throughout, and draw
a new one otherwise (`catalog/src/etcd/incarnation.rs`). Reads wait for that, which can add up to a quarter of a second.

That assumes that terms never go back, and `etcdctl snapshot restore` counts them from 1 again. A freshly restored folder
is harmless, as a log of term 1 counts as empty. But once etcd has been started on it by hand, the launcher starts from it,
and can arrive at the very term of the restored stamp. A restore also makes a new cluster, whose id etcd derives from the
members' addresses and a token. So the launchers now found their cluster with a token of their own, and the stamp names the
cluster in which it counts (`catalog/tests/catalog/restore.rs`). A restore that was given Baton's token still went
unnoticed, until [restored logs skipped terms](bugs/N-catalog-a-restore-with-batons-token.md).

**The list of machines must outlive the catalog.** Each worker keeps it on disk. A new worker acknowledges nothing until two
witnesses have it on theirs, and a drained one hands its records over before it is struck off (`cluster/enrolment.rs`).

**A recovery must not cost n² calls.** The first worker by name that can reach the catalog makes the calls, and the others
ask it. It still receives each worker's list of members, which is n² entries. We have not timed that on 1,000 workers.

**What it costs.** A commit waits for no witness, but for a run's first, which waits for the submission's record. These
are median times of `baton up --dir DIR --workers N --threads 1` followed by one `baton submit` of an empty workflow, and of
ten further submissions each time. The two binaries took turns on a busy host, and the later one has other changes too.

| cluster | turns | new folder: 05b55ff, 313269d | used folder | a further `submit` |
| --- | --- | --- | --- | --- |
| 4 workers | 7 | 0.07, 0.09 s | 0.11, 0.07 s | 22, 22 ms |
| 4 workers, `--etcd 3` | 3 | 0.67, 0.64 s | 1.34, 1.45 s | 29, 20 ms |
| 100 workers | 3 | 0.35, 0.50 s | 0.41, 0.70 s | 28, 34 ms |

The code is not smaller. The special cases are gone, but the recovery, the incarnation and the list on disk are new.

**How it is tested.** Each history above is a story in the simulator, and the first two also run on real processes
(`tests/faults/test_forgetful_catalog.py`), where they fail at 05b55ff. With the engine of b4440ec, the last before the rule,
the first 20 seeds of `restored_backup`, `late_witnesses`, `twin_submissions` and `old_records` failed 4, 14, 19 and 14
times. The checker now excuses no lost run and no undone order, a power cut restarts the catalog too, and a simulated
operator forgets workers that are lost for good. The first sweeps found these faults:

- A worker said that it was ready before it was a witness on disk. After a power cut it then counted as a lost disk.
- `baton forget` refused a worker that answered but was cut off from the catalog, and so could take no part.
- A record that had just been dropped behind the horizon could be written to disk once more, and then stayed there.
- The new checker took a run that had paused by itself for one that a user had paused.

With these mended, at about 313269d, `cargo run --release --example simulate -- 100000 --count 10000` failed one seed,
106832. It has nothing to do with the catalog: a coordinator with no other worker in its epoch was cut off and kept the run,
which 61ac892 mends. None failed of the first 2,000 seeds of `failing_catalog`, the usual storm with every loss of the
catalog in it.

**What the rule could not do at first.** To a worker with an empty disk, an empty catalog was a new cluster. And a reader was
answered after 2 s even if no two machines took the record. Both are mended [below](#what-an-independent-check-left-open).

**Without a quorum**, `status` answers only if every member does, and has read the catalog since it started. Letting one
machine be dead was wrong: it may have been the only one to show a client the newest version.

## An order that arrives late

A client gives up on a frozen node, pauses the run through another, and resumes it. The frozen node wakes, and pauses the
run for good. A late resume would likewise save versions after a pause had returned, and a late delete could hit the next
run of that name. Pinging the node first only narrows the gap, and a deadline in the request would rest on clocks. So the
record counts orders, and a request quotes the count. That costs one more read for each pause, resume, cancel or delete.

A submission quotes the count too, or a late copy would start a deleted run again. It needs no read first: it quotes 0,
which is right for a new id, and a refusal names the count to quote instead. A random key in the request, kept in the
tombstone, would have missed a copy that sleeps through two runs of that id, or whose twin had found the run already there.

## When a tombstone may go

At first they stayed for ever, and every pass of the reconciler reads them all. A disk of any age may come back with the live record, and
to its worker a catalog without the run looks just like one that has forgotten it. Only the last of these was built:

| option | what is wrong with it |
| --- | --- |
| drop tombstones after 30 days | a machine that is back from five weeks of repair brings back every run that it witnessed |
| keep ranges of deleted serial numbers | a catalog that goes back hands a number out twice; a series for each process grows with restarts, and needs witnesses of its own |
| a horizon: "what was submitted over 30 days ago, and is not here, was deleted" | an empty or old catalog says that of live runs, before their witnesses have brought them back |
| **a horizon that moves only to a moment which this catalog noted two turns ago** (`protocol/src/horizon.rs`) | a tombstone stays for 30 to 45 days, and not for 30 |

The horizon is in the catalog, and no one brings it forward. An empty catalog has none for 30 days. An old one, or a clock
that is years ahead, gets one turn at once, and that reaches only runs that the catalog had had for 15 days. A run's
generation now counts from the day of its submission, so its files tell their age without any record. It is the day and
not the millisecond, so that two copies of one submission put their spare files under the same name.

The simulator's new story (`long_after.rs`) failed 3 of its first 900 seeds: a power cut undid the removal of a record
or a file, and the catalog was wiped in the same cut. Removals had never needed an fsync before. Now these get one, and
the story waits until a power cut could not bring a trace back, where it had waited only until none was to be seen.
That failed 3 of 1,500: files that were removed just after the record had been forgotten missed the fsync.
Then 1 of 4,000: an old disk had a damaged record, which nothing removed.
Then seed 282: a witness that was down during a delete kept the live record on its disk for good. Now it writes the
tombstone when it next reads the records.

With the story and the catalog's loss forced in every seed, seed 134 then lost a cancelled run. Both workers' disks had rotted,
and a record's files were read back only at a start. They are now scrubbed, as checkpoints are.

Forced so, seed 2282 still brought a deleted run back, and we first blamed a disk from before the horizon. Its log shows
something else. A witness keeps a record in two files that take turns, and one had the live record while the other had the
tombstone. The witness removed the tombstone's file first, the power failed, and the catalog was lost. Now the older file
goes first, with an fsync between the two. The history that we had imagined was possible too, so it is closed as well: each
disk notes the horizon, and up to when it has seen every delete. A disk that is older than the latest horizon on any other
disk brings back no run from before it. The story `old_records.rs` has both.

## Two losses, any time apart

Copies were made only by those who had one. So when all three replicas of a finished run lost their disks, nothing made
the spare submission or the witnesses' records again until someone read the run, and a later loss of the catalog ended it
for good. An independent check found that. The simulator had not, as no seed loses both workers' disks and the catalog.
Now a run's first two replicas that answer take the spare from the catalog (`cluster/spares.rs`), and the simulator
wants it on two machines at the end of every seed.

## Two things that the rule had missed

**The submission.** Its record needed two machines, but the submission itself made do with one disk after half a second. If
the others returned just then, the run was accepted, and the loss of the catalog and of that one machine left it without its
workflow. It is now on two machines before its record is written. The story is `lone_submission.rs`, in which 7 of 100 seeds failed without that.

**Revoked tokens.** The scene `secured` revoked a token 0.1 s before the catalog went back to a backup, and another worker
accepted a submission with it 2.8 s later. The list had a mechanism of its own, in which each worker gave its copy back when
it next looked, and nobody waited for that. The only test let both workers hear of the revocation first, and then waited
for the news to spread. The list is now part of a witness's state and follows the one rule (`cluster/revocations.rs`).

## What an independent check left open

### An empty disk that meets an empty catalog

A worker with an empty disk that was the first to reach an emptied catalog founded a new cluster. It said that the old runs
did not exist, and accepted them again. The simulator had found this, and its storm had been changed to avoid it. That
change is undone. Nothing on such a worker or in such a catalog differs from a new cluster, so the knowledge must come from outside.

| option | verdict |
| --- | --- |
| a command that founds the cluster, like `cockroach init` | It is safe, but a fleet that is started with plain `baton worker` commands would no longer come up. |
| a flag for the first start, like etcd's `--initial-cluster-state` | Operators keep one unit file for all machines, so the flag would still be there on the day that it does harm. |
| the catalog's first start founds the cluster | A catalog cannot tell its first start from one with a wiped disk. |
| **the number of workers to expect, like Consul's `bootstrap_expect`** | Chosen. It can stay in the unit file. If that many workers all have empty disks, no disk is left that knows better. |

It is the same rule as before: all must be heard when empty disks are all there is. The number only stands in for the list
of members that no one remembers. Its default was 2 at first, so two empty workers without the option still founded a
cluster if they came first ([L12](bugs/L12-blank-workers-found-a-second-cluster.md)). Now it has none. `baton up` and `baton run` pass the true number.

### A reader without two witnesses

A commit is in the catalog before the witnesses have it. If all other machines died in between, the last one showed the
version after a timeout, and a loss of the catalog then took it back. The simulator's checker excused exactly that.

| option | verdict |
| --- | --- |
| refuse the reader | A run could not say why it has paused, and the survivor of two machines could give no rows. |
| show the newest version that this worker knows to be witnessed | Another worker may have shown a later one. |
| have the witnesses take a commit before the catalog does | They would hold commits that then lose to a pause, and a recovery could not tell which. |
| **raise a high watermark in the catalog before a version is shown** | Chosen. A worker without two witnesses shows the run up to it. |

The timeout remains, but now decides only whether a reader gets the newest version or the one before. The price is one more
read and write of the catalog for each commit, submission and order. A commit does not wait for it, but its readers do, and so
do a run's first commit and the answer to a command. We have not timed that on a quiet host. The checker's excuse is gone.

### A revoked token

A read is served side by side with a refresh of the revocations. If the refresh failed because the catalog was recovering,
and the read succeeded a moment later, the old list was used. Now an answer that used the catalog is given only after a
refresh has succeeded (`api/src/guard.rs`). Its test is a unit test, as the gap is too short to aim at on real processes.

## What 50,000 new seeds found

Seven of the seeds 200000 to 249999 failed at fad8ed1. Their causes were read from their logs. The fixes change the order of
events, so those seeds no longer replay the same histories, and stories take their place.

| seeds | cause | fix | story |
| --- | --- | --- | --- |
| 215369, 215681, 217961 | A witness whose disk failed a read at its start took the file for absent. | It repeats the read, and takes no work meanwhile. | `flaky_witnesses` |
| 242504 | A worker joined while only one other was up, and became a witness. A third then recovered the catalog without knowing of either's record. | See below. | `unknown_witness` |
| 202212 | A cancel that no two machines had was shown as the run's end, and was then lost. | The watermark covers the end of a run too. | `lone_reader` |
| 203838 | A power cut brought back files of a run whose tombstone had gone, and the emptied catalog had no horizon. | Repair also goes by the horizon that the witnesses remember. | `old_records` |
| 212398 | A draining worker removed its copy of a file, counting on a copy on a worker that was draining too. | A draining worker confirms no copy. | none |

A new worker used to begin without two sponsors if it found none. Now it needs two, or else all machines but one must have its
name. For the second to be enough, a recovery must hear at least two machines. That has two costs. A fleet of two machines needs
both, or `baton forget`, after the catalog has restarted. And a new worker cannot be the second machine while two or more are
away and not forgotten, just as a Raft group cannot add a member without a majority.

In seed 321497 every witness had lost its disk, and the workers with new disks waited for ever for a crashed worker that had
already fsynced their names, because each attempt to enrol counted only its own answers. A new worker now remembers who has
noted it, but if no witness is left, a member that went down before it could note the name must still return or be forgotten.

With each fix switched off in turn, its story failed as follows. With the fixes, none of these seeds fails
(`cargo run --release --example simulate -- FIRST --count N`).

| without | story | first seed | failed |
| --- | --- | --- | --- |
| the number of workers to expect | `blank_workers` | 3010000000 | 20 of 20 |
| the watermark | `lone_reader` | 3011000000 | 20 of 20 |
| the end of a run in the watermark | `lone_reader` | 3011000000 | 8 of 20 |
| repeated reads | `flaky_witnesses` | 3012000000 | 22 of 60 |
| the wait for sponsors | `unknown_witness` | 3013000000 | 9 of 20 |
| the witnesses' horizon in repair | `old_records` | 3006000000 | 9 of 20 |
