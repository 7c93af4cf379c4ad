# An independent check of the promises, on real machines

Baton makes [five promises](../docs/guarantees.md) about its output under failures. In an independent check, someone who
did not write the engine records everything that clients send and receive while machines are killed, paused and cut off,
and then checks that record against each promise. This entry is the log of those checks, and of what they found.

The list and the checker were made from the README, `docs/` and the requirements, without reading the engine's code.
[tests/README.md](../tests/README.md#on-a-fleet) has the commands. Partitions, power losses, slow disks and replacements
were made by the fleet's own controls, and need the like on yours.

## Rounds

| commit | where | faults | runs | broken promises | next saved version: median, worst |
| --- | --- | --- | --- | --- | --- |
| a39f181 | 7 workers and 3 members on one busy host | 55 | 357 | 0 | 0.19 s, 6.4 s |
| 8627e5e | 16 machines | 103 | 462 | 0 | 0.61 s, 5.0 s |
| 8627e5e | the same, five faults of 20 to 25 s | 5 | 47 | 0 | see the findings |
| 8ea9642 | 16 new machines | 103 | 366 | 0 | 0.48 s, 5.7 s |
| 8ea9642 | the second part, on 16 namespaces of one busy host | 9 | 98 | 0 | 4.66 s, 10.0 s, with waits in the queue |
| about 1a10149 | 7 workers and 3 members on one busy host | 55 | 294 | 0 | 0.16 s, 3.1 s |
| about f3153df | the second part, on 16 namespaces of one busy host | 9 | 103 | 0 | 4.70 s, 15.8 s, with waits in the queue |
| 4f5a783 | 16 new machines | 103 | 467 | 0 | 0.48 s, 4.9 s |
| 4f5a783 | the second part, on those 16 machines | 9 | 105 | **2** reported, both [an error of the fault log](#what-went-wrong-with-the-check-itself) | 3.60 s, 6.5 s |
| 4f5a783 | 7 workers and 3 members on one host, beside the scenes and a whole CI run | 55 | 414 | 0 | 0.13 s, 4.0 s |
| c1453e9 | 16 new machines | 103 | 510 | 0 | 0.38 s, 4.0 s |
| c1453e9 | the second part, on those 16 machines | 9 | 99 | **1** reported, [the same error of the fault log](#what-went-wrong-with-the-check-itself) | 3.60 s, 9.8 s, with waits in the queue |
| c1453e9 | 7 workers and 3 members on one host, beside the scenes and a whole CI run | 55 | 427 | 0 | 0.11 s, 3.4 s |
| 26e5fda | [12 machines](#orders-postgresql-and-followers-on-12-machines) | 46 | 493, and 216 that were given orders | 0 | 0.30 s, 10.4 s |
| afb6dde | 12 new machines | 46 | 318, and 207 that were given orders | 0 | 0.27 s, 7.3 s |
| f6c8eed and f8b0f3a | [64 workers on 12 machines](#caches-gateways-and-large-runs-on-64-workers) | 44 | 107, 110 that were given orders, and 41 large ones | **2**: findings 16 and 17 | 2.07 s, 49.8 s, at f6c8eed |

The 16 were virtual machines: 12 workers and 3 etcd members of one core each, and one of four cores for the clients and
PostgreSQL. Four analysts kept up to four runs going on 100,000 claims, for 12 minutes. All four rounds of 103 had the same faults,
timetable and seeds, and each was run once. Of the 366 runs at 8ea9642, 290 finished, 28 were cancelled, and 48 failed as they
should, being `overflowing.yaml`. Its record has 47,278 `status` commands, 14,954 `state`, 7,426 `results`,
124,826 versions given to followers and 1,237 changes of the queue.
Every output was compared, bit for bit, with a run without failures, which was itself compared with DuckDB's.

That round got through a fifth fewer runs than the one before, in the same time. The two records point to slower machines:
work in which the engine has no part, or next to none, slowed by as much. The two commits were not timed on one fleet, so a
small loss in the engine is not ruled out. Recovery is not the cause: a run had 1.6 epochs in the mean, and then 1.7.

| median | 8627e5e | 8ea9642 | ratio |
| --- | --- | --- | --- |
| from starting a node's Python launcher to the node's first line of log | 71 ms | 91 ms | 1.28 |
| the recorder, from one line of a follower to the next | 20 µs | 28 µs | 1.4 |
| `baton status` | 18.6 ms | 25.3 ms | 1.36 |
| runs in all, for comparison | 462 | 366 | 1.26 |

At 4f5a783, 375 of the 467 runs finished, 33 were cancelled and 59 failed as they should, and no wait was over 8 s, outages aside.
Cutting one worker from the catalog cost 3.9 s, both times; at 8ea9642 it cost 0.1 and 0.4 s. The record was not searched for the cause.

The engine then had three more fixes (0a0170d, 7a59584 and c1453e9), so the check was repeated at c1453e9. Of its 510 runs on the 16 machines,
405 finished, 40 were cancelled and 65 failed as they should, and no wait was over 8 s, outages aside. One fault met no run.
Cutting one worker from the catalog cost 3.8 s one way, and 0.4 s both ways. The load is too small for top-k candidates, which c1453e9 is about.

The five long faults were not repeated after 8627e5e. The second part takes their place: partitions of 22 to 25 s, on a secured fleet
that uses the grid and has 4 MiB a worker. It has run twice on real machines. How much those rounds spilled was not kept.

## What is promised, and what checks it

Names are functions of `tests/faults/promises.py` and `access.py`. `test_checker.py` shows that each catches a forged history.
Two have been broken: see findings 12 and 16.

| promise | checked by |
| --- | --- |
| Every operator applied its row's one version | `each_row_met_one_version` |
| The output is that of a run without failures; a carried update is applied once | `output_is_that_of_a_run_without_failures` |
| `results` carries on in the same folder, also after it was killed; a file appears whole and never changes | the same, and `an_output_file_never_changes` |
| What was saved or released outlives a power loss and a lost disk | `what_was_saved_stays_saved`, and reading every run again at the end |
| Any node shows only saved versions, in increasing order, also after the catalog has gone back in time | `what_was_saved_stays_saved`, `state_is_that_of_its_version` |
| Followers miss and repeat nothing, and wait through an outage | `followers_miss_and_repeat_nothing` |
| Without two machines or a quorum, nothing is saved and the reason is given | `an_outage_saves_nothing_and_says_why`, in three outages of 14 s |
| A run goes on with no operator; a full or slow disk costs time only | `a_run_goes_on_by_itself`, `a_submitted_run_ends_well` |
| An error in iteration `i` releases exactly the versions before it, and names the step | `a_submitted_run_ends_well`, on `overflowing.yaml` |
| A submission is durable, and the same id starts no second run | `a_submitted_run_is_never_forgotten`; `status` listed 462, 366, 467 and 510 runs, each once |
| `pause` and `cancel` act at a saved version, and are not forgotten | `an_end_is_final_and_a_pause_holds`, `an_answered_order_is_kept` |
| PostgreSQL gets each saved version whole, once and in order | `the_queue_gets_each_version_whole_and_once` |
| A command that fails says why, and none hangs | `commands_fail_with_a_message` |
| A damaged disk crashes no node; workers can be drained, and join | no node's log has a panic or an exit of its own; both drains succeeded |
| The output is the same when a run spills, is planned again, moves shards, uses the grid or reads S3 | the first two rows, in [the scenes](#the-scenes-on-one-host) |
| A damaged spill file, a failing request to S3 and refused credentials cost time only | the same, and `a_submitted_run_ends_well` |
| An iteration waits for its batch's `_SUCCESS`, and reads the batch whole and once | `no_version_is_saved_before_its_batch`; a file of the next batch is always half written |
| No token, or a foreign one, gets nothing; only its owner deletes a run; only an admin revokes | `only_those_who_may_are_served` |
| A revoked token changes nothing, and after a second reads nothing, also if the catalog goes back or is lost | `a_revoked_token_stays_revoked` |
| A deleted run does not come back | `a_deleted_run_stays_deleted` |
| No log holds a token or S3's secret | the scenes search the logs |
| A worker that cannot read the data root is left out; the reason says `retrying`, or that the data root is slow | no check: the waits of `s3`, with their reasons, are read by hand |
| A run whose replicas have all lost their disks outlives the catalog's loss too | `replanning` empties three disks and then sets the catalog back, but does not aim at replicas; `test_saving.py` does |
| A run that does not move says why; a follower is not left behind | no limit is promised, so the verdict lists each wait of over 8 s with its reason |

What the record of the rounds up to c1453e9 cannot show:

- **That a saved version was on two disks, and that lost copies are made again.** Baton computes again what it has lost,
  so a client would see the same rows either way. `test_saving.py` removes the inputs first, and the simulator looks at the disks.
- **Tried on one host only:** S3, 48 or more workers, streams that arrive late, shards that move, and new plans.
- **Not tried under this load:** over a million claims, and so the plans that only a larger input gets, such as top-k candidates.
- **Nor these:** too little room, the disk that spilling leaves for saving, the limits on a value's size, inputs that change,
  five members, a late copy of a submission or an order, tombstones that go after 30 days, the bounds on memory, fair shares,
  lean placements and the precedence of small runs, data roots that are not allowed, and what `explain` and `why` say.
- **Whether a reason is the right one.** Any reason passes: see finding 15.
- **The waits of a run that a user ever paused** are not in the medians and worsts, and only those of over 8 s are listed.
- The logs of the three machines that were replaced were lost with them.

## Faults by kind, on 16 machines, at 8ea9642

A fault lasts 3 or 4 s, three outages 14 s, and a replacement about a minute. The next comes 1.5 to 2 s later, or 7 to 8 s
after an outage. The time is the longest that any run's clients waited for a newer version, of the waits that the fault
began. After an outage it counts from the outage's end. The last column counts faults in which such a wait outlasted the
fault: there the time does not show that Baton could have gone on with the fault in place. Runs that a user paused are
left out, and so one fault met no run and has no time. A fault on one worker need not hit every run's coordinator.

| fault | count | next saved version: median | worst | not before the fault was over |
| --- | --- | --- | --- | --- |
| crash: PostgreSQL | 1 | 0.22 s | 0.22 s | 0 |
| damaged disk: 1 catalog member | 2 | 0.80 s | 1.46 s | 0 |
| damaged disk: 1 worker | 3 | 0.21 s | 0.25 s | 0 |
| drain: 1 worker | 2 | 1.46 s | 1.65 s | 0 |
| empty disk: 1 catalog member | 2 | 0.14 s | 0.14 s | 0 |
| empty disk: 1 worker | 4 | 0.28 s | 0.42 s | 0 |
| empty disk: 3 catalog members (outage) | 1 | 5.69 s | 5.69 s | 0 |
| full disk: 1 catalog member | 2 | 0.12 s | 0.12 s | 0 |
| full disk: 1 worker | 3 | 0.19 s | 0.21 s | 0 |
| kill, one after another: 3 workers | 3 | 0.26 s | 0.65 s | 0 |
| kill: 1 catalog member | 3 | 0.20 s | 1.92 s | 0 |
| kill: 1 worker | 6 | 0.29 s | 0.34 s | 0 |
| kill: 2 catalog members (outage) | 1 | 1.16 s | 1.16 s | 0 |
| kill: 3 workers | 2 | 0.43 s | 0.53 s | 0 |
| lossy network: 1 catalog member | 1 | 0.18 s | 0.18 s | 0 |
| lossy network: 1 worker | 1 | 0.52 s | 0.52 s | 0 |
| machine destroyed and replaced: 1 catalog member | 1 | 0.19 s | 0.19 s | 0 |
| machine destroyed and replaced: 1 worker | 2 | 1.80 s | 1.92 s | 0 |
| old disk: 1 catalog member | 2 | 0.77 s | 1.34 s | 0 |
| old disk: 1 worker | 4 | 0.34 s | 1.96 s | 0 |
| old disk: 3 catalog members (outage) | 1 | 2.47 s | 2.47 s | 0 |
| partition, one way: 2 workers from each other | 1 | 2.04 s | 2.04 s | 0 |
| partition, one way: a catalog member from the others | 1 | 0.29 s | 0.29 s | 0 |
| partition, one way: a worker from all | 2 | 1.56 s | 1.84 s | 0 |
| partition, one way: a worker from the catalog | 1 | 0.13 s | 0.13 s | 0 |
| partition, one way: all from a catalog member | 1 | 0.22 s | 0.22 s | 0 |
| partition, one way: all from a worker | 2 | 1.86 s | 1.99 s | 0 |
| partition, one way: half the workers from the rest | 1 | 4.61 s | 4.61 s | 1 |
| partition, one way: the catalog from the workers (outage) | 1 | 0.34 s | 0.34 s | 0 |
| partition: 2 workers from each other | 1 | 1.59 s | 1.59 s | 0 |
| partition: 5 workers and a member from the rest | 2 | 2.55 s | 3.42 s | 0 |
| partition: a catalog member from all | 2 | 0.20 s | 0.23 s | 0 |
| partition: a catalog member from the others | 1 | 0.23 s | 0.23 s | 0 |
| partition: a worker from all | 3 | 1.75 s | 1.99 s | 0 |
| partition: a worker from the catalog | 1 | 0.39 s | 0.39 s | 0 |
| partition: every catalog member from the others (outage) | 1 | 0.91 s | 0.91 s | 0 |
| partition: every worker from the others (outage) | 1 | 0.57 s | 0.57 s | 0 |
| partition: half the workers from the rest | 1 | 1.87 s | 1.87 s | 0 |
| pause and back up: 10 workers and 3 catalog members (outage) | 1 | 0.28 s | 0.28 s | 0 |
| pause: 1 catalog member | 3 | 1.46 s | 1.91 s | 0 |
| pause: 1 worker | 6 | 1.79 s | 2.46 s | 2 |
| pause: 2 catalog members (outage) | 1 | 0.18 s | 0.18 s | 0 |
| power loss: 1 catalog member | 3 | 1.03 s | 1.47 s | 0 |
| power loss: 1 worker | 7 | 0.74 s | 0.85 s | 0 |
| power loss: every machine (outage) | 2 | 3.23 s | 3.25 s | 0 |
| power loss: every machine, and 2 come back empty (outage) | 1 | 2.52 s | 2.52 s | 0 |
| power loss: every worker (outage) | 1 | 0.94 s | 0.94 s | 0 |
| power loss: the catalog (outage) | 1 | 1.64 s | 1.64 s | 0 |
| restart at once: 1 worker | 3 | 0.34 s | 0.45 s | 0 |
| slow disk: 1 catalog member | 1 | 0.20 s | 0.20 s | 0 |
| slow disk: 1 worker | 2 | 0.15 s | 0.17 s | 0 |
| slow disk: every worker | 1 | 0.37 s | 0.37 s | 0 |
| all | 103 | 0.48 s | 5.69 s | 3 |

At 8627e5e the last row was 0.61 s, 4.96 s and 3, and the worst fault was the same. No pause of a worker held a run up for
its whole length then; now two of six did.

By the epochs that `status` gave, none of the 15 power losses cost a run more than two, and only one more than one.
The most that any run had was 12, over 49 s of faults.

## Findings

Faults of 4 s can end before they show anything, so at 8627e5e five were repeated for 20 to 25 s each. No promise was broken, but:

1. **A follower can stall for as long as a partition lasts.** Half the workers were cut from the other half, and the client
   could reach all. A follower that had begun on the side without copies got nothing for 26 s, while the run saved its
   2,000 versions and finished. Workers on that side answered that the versions "are being computed again". The follower
   did not get them from a node that had them.
2. **A partial partition is found a worker or two at a time.** With two workers cut from two others only, a run took four
   or five epochs and 7 s to find a worker group that worked, and each new run did the same.
3. When every disk was full, a pause's reason at times named only a worker that was down.
4. `drain` says that it "needs two other machines to be up" even when eleven are.

### What was mended

Each has a test that failed before. The figures are from one busy 32-core host, and from one run unless a count is given.

1. The client did move on after a refusal, but seldom got one. A worker looked again for as long as the missing file was
   a *new* one, and a run that is going has a new head each time. Now a search that has failed for a second is refused,
   with the words "NAME reaches no copy", and a search asks twice as many workers after each wait. In `test_partial_partitions.py`
   a follower that starts at the three wrong workers of six got nothing in 60 s; the whole test now takes 15 s.
   - Such a worker never made a run that is going compute anything again: it only marks the file, and the coordinator looks for itself.
     But the status said "computed again" on the mark alone. It now says so only in an epoch that does it.
   - A run that has *ended* has no coordinator, and one was computed again by the side without copies. That remains, since a silent
     machine may be a lost one, and it cannot change a row. It takes two misses of one file on one worker, as before; but
     across a partition those are now two requests.
2. The two that lose each other now call the whole worker group, and so do those whom they miss. Each worker keeps its **partial partitions** until
   they mend, and tells any coordinator that enlists it; the coordinator leaves out the smaller side. Seven workers, two cut from two
   (`test_partial_partitions.py`): before, 4 lost epochs, 6.8 s, and 3 workers left; now 1 epoch, 2.6 s, and 5 workers. Three later runs lost none.
   The first version failed its own test once: a run that began just after the cut had mended got 6 of the 7, and kept
   to them, as a worker group grew only by a quarter or more. One that a partial partition has made smaller now grows by any number.
   Partial partitions in the catalog were weighed and not built: someone would have to own them and notice the mending.
3. The reason had only the last failure, and a dead worker is asked last. It now has three, first those of workers that answered.
4. `drain` names an obstacle only if there is one.

Found beside the check:

5. If the catalog died in the first second or so after `up`, `status` gave an error and no paused run. A worker vouches for
   a record only once it has read them all, and it put that off by a round: it read the clock *before* it set the time
   at which reading was due. The simulator's clock stands still between the two, so it never saw this.
   `test_launcher.py -k just_after` failed 8 of 8 times, and now 0 of 8.
6. `delete` dropped versions that PostgreSQL had not got. It is now refused, unless it is given `--force`.
7. Timeout with a silent worker grew with the fleet, and now grows with the widest worker group that a worker is in. With 5,000
   members listed and 3 real (`test_large_fleet.py`), a frozen worker was missed after 35 s, and now after 1.5 s. A small run that
   shares only some of its workers with a very wide one may now lose an epoch to a false alarm; that was not measured.

## The scenes, on one host

`python -m faults.ordeal SCENE --folder DIR`; [tests/README.md](../tests/README.md#longer-scenes-on-one-host) says what each has.
They were written later, by someone else who did not read the engine. The host had 32 cores and a load of 20 to 90, so the times are rough.
At 4f5a783 and c1453e9 they shared it with a whole CI run.

Every round that has a verdict is here, but for two of `slow` in which no shard moved. "About" marks a working build near that commit.

| scene | build | faults | runs | broken promises | next saved version: median, worst |
| --- | --- | --- | --- | --- | --- |
| `secured` | 8ea9642, with a stream that held all the memory | 16 | 61 | 0 | 28 s, 62 s, in the queue |
| | 8ea9642 | 16 | 140 | 0 | 2.41 s, 11.2 s |
| | about 1a10149 | 16 | 120 | 0 | 1.59 s, 4.5 s |
| | 4f5a783 | 16 | 149 | 0 | 2.47 s, 8.8 s |
| | c1453e9 | 16 | 203 | 0 | 2.27 s, 7.3 s |
| | afb6dde | 16 | 218 | 0 | 1.56 s, 3.9 s |
| `spilling` | 8ea9642 | 7 | 173 | 0 | 1.00 s, 2.9 s |
| | about 7602ce8 | 7 | 144 | 0 | 1.39 s, 4.1 s |
| | about 752e818 | 7 | 132 | 0 | 1.11 s, 2.3 s |
| | 4f5a783 | 7 | 152 | 0 | 0.98 s, 3.2 s |
| | c1453e9 | 7 | 196 | 0 | 1.15 s, 4.7 s |
| `s3` | 8ea9642 | 12 | 154 | 0 | 1.77 s, 88 s |
| | about 7602ce8 | 12 | 120 | 0 | 2.10 s, 36 s |
| | about 752e818 | 12 | 105 | 0 | 1.44 s, 23 s, with no worker reaching S3 |
| | 4f5a783 | 12 | 156 | 0 | 2.31 s, 23 s, with no worker reaching S3 |
| | c1453e9 | 12 | 170 | 0 | 1.29 s, 23 s, with no worker reaching S3 |
| `wide` | 8ea9642 | 14 | 114 | 0 | 1.61 s, 3.1 s |
| | about 3035df9 | 14 | 86 | 0 | 1.18 s, 6.4 s |
| | about f3153df | 14 | 95 | 0 | 0.89 s, 5.1 s |
| | 4f5a783 | 14 | 131 | 0 | 0.21 s, 5.7 s; but see finding 14 |
| | c1453e9 | 14, of which 3 met no run | 119 | 0 | 1.66 s, 8.5 s; see finding 14 |
| `replanning` | about 6785fba, 315 new plans | 7 | 256 | **3** | 0.32 s, 3.0 s |
| | about 752e818, 255 new plans | 7 | 200 | 0 | 0.36 s, 3.0 s |
| | 4f5a783, 361 new plans | 7 | 293 | 0 | 0.27 s, 2.5 s |
| | c1453e9, 352 new plans | 7 | 279 | 0 | 0.18 s, 1.7 s |
| `slow` | 8ea9642, 29 moves | 9 | 29 | 0 | 0.14 s, 0.27 s |
| | about f3153df, 22 moves | 9 | 31 | 0 | 0.16 s, 0.21 s |
| | 4f5a783, 32 moves | 9 | 45 | 0 | 0.12 s, 0.25 s |
| | c1453e9, 28 moves | 9, of which 2 met no run | 32 | 0 | 0.13 s, 0.24 s |

A storm, or a series of restarts, counts as one fault, and only the waits that begin in a fault's first 2 s are in the last column. Later in the
storm of `replanning` runs waited for up to 25 s. A storm can leave no quorum or no two workers together; whether it did for all that time was not checked.

Findings, numbered on from those above:

8. **One worker that could not reach S3 stalled every run that it was in**, for all 88 s, though four others could. Each new
   epoch had the same worker group, and `status` said `running`, with no reason. After a first mend a run still saved nothing for 50 s of the 88,
   as every run found that worker out for itself, and took it back after 30 s. Since 1710e1c the worker remembers, and tells every coordinator.
   One wait is left, the first: 16 s, and 21 s at 4f5a783.
9. With every worker cut from S3, a stream's run said that it was `waiting for _SUCCESS`, which was there. It now says that the data root is slow.
10. **A queued run that was cancelled or deleted still got a reservation**, and held it for 6 s while the cluster stood idle. It was
    first taken for an effect of partitions, as four such waits came just after one; then it was seen before any fault. With no
    fault it came in 19 of 24 tries. Now it waits 0.03 to 0.13 s, in 12 of 12.
11. After the catalog came back empty, every worker brought the same records forward, one by one: 2.5 s for 210 runs, during which
    no run began. They now take 16 at a time, and each starts elsewhere. The gain was not measured.
12. **Released rows were lost.** Three of five workers lost their disks, and 15 s later the catalog went back in time. Three finished
    runs could then never be read: "the catalog has lost the submission". Their spare submissions had been on those three disks, and were
    not made again unless someone read the run, not even after 70 s. The guarantee assumes that witnesses keep their disks, but these two faults could be any
    time apart. Since 1710e1c a run's replicas take the spare from the catalog. Three trials, with the faults 15 and 70 s apart, then lost nothing, nor did the scene.
13. With 56 workers cut in halves, a follower was once 10 s behind the other clients. This was left.
14. **A follower can still stall until a partition ends**, so finding 1 is not wholly mended. At 4f5a783, with 56 workers cut in halves, a
    `state --follow` got nothing for 20 s after its run had finished, though it could reach every worker and `results --follow` had every row.
    On the 16 machines one was 8 s behind, until a one-way partition ended. Both said that a worker "reaches no copy", and missed nothing.
    In `wide` another was 10 s behind while it met workers without a quorum, and a stream's run saved nothing for 9 s after the cut in halves,
    mostly as `running` with no reason, and then computed its versions again. Not mended.
    At c1453e9, with half the workers and a member cut from the rest, a follower waited 10 s in `secured` and one 11 s in `wide`,
    where a run also saved nothing for 9 s and computed its versions again.
15. With every worker cut from the others, two runs that had not begun went back and forth between `paused` for `too few workers` and `queued`.
    Of their 728 answers from the outage's tenth second on, 518 said `looking for workers`, 43 named a place in the queue, and 167 gave the cause. Not mended.

Nothing came of flipping bits in spill files, each of which ended the epoch. Nor of a worker whose clock went 400 days ahead or behind,
or ahead in four steps of 20 days, before the catalog went back: live runs stayed, and a deleted one stayed deleted. The four steps did carry the
horizon 40 days into the future. That trial is not among the scenes.

## Orders, PostgreSQL and followers, on 12 machines

Several promises were added or made stronger after c1453e9. Someone who wrote none of the engine, and did not read it, listed them from the
requirements and `docs/`, and added what the recorder and the checker lacked. `test_order_checker.py` shows that each new check
catches a forged history. All the earlier checks of `promises.py` were applied too.

| promise | checked by |
| --- | --- |
| An acknowledged pause, resume, cancel or delete is never undone, even if the catalog comes back old or empty | the three `..._is_never_undone` of `orders.py`. `record_orders.py` keeps asking about each run through all later faults |
| An acknowledged submission is never forgotten, and repeating it starts no second run | `a_submission_is_one_run_for_good` |
| PostgreSQL never gets a version twice | `postgresql_gets_no_version_twice`, and `the_queue_gets_each_version_whole_and_once` |
| One machine's trouble never fails a run | `a_submitted_run_ends_well`, with an empty mount, a damaged copy of the input, and a worker that keeps being killed |
| A follower that can reach a worker of a saving run waits under 5 s | `a_follower_waits_under_5_s` in `recovery.py`, which counts from when another client knew of the version |

The 12 were virtual machines: 8 workers and 3 etcd members of two cores each, and one of eight cores for the clients and
PostgreSQL. There was no TLS. For six and a half minutes, four analysts ran seven workflows on 100,000 claims, and three more gave
orders. The first 28 faults are the first 28 lines of `timetable.py`, with seed 1. The other 18 follow them, and were made with the
fleet's own controls or with shell commands. A power loss drops the writes that were not synced. The times are to the next saved version, the
worst of each kind, and after an outage they count from when its mending began.

| fault | count | at 26e5fda | at afb6dde |
| --- | --- | --- | --- |
| kill or restart of one to three workers | 8 | 1.58 s | 0.31 s |
| kill of one catalog member | 2 | 1.69 s | 1.47 s |
| pause of one worker | 4 | 3.31 s | 3.16 s |
| pause of one, two or all catalog members, once with all workers | 4 | 0.60 s | 0.75 s |
| drain of one worker | 1 | 0.10 s | 0.20 s |
| empty, old or full disk of one worker or member | 10 | 1.88 s | 1.36 s |
| power loss of one member, or of one worker, whose disk once comes back old and once empty | 4 | 2.88 s | 2.62 s |
| power loss of every worker | 1 | 1.05 s | 1.75 s |
| power loss of the catalog, which comes back old | 1 | 7.06 s | 7.28 s |
| the same, and it comes back empty | 1 | 10.38 s | 5.79 s |
| power loss of all workers and members; the catalog comes back old or empty, and three workers 14 s late | 2 | 3.40 s | 3.73 s |
| partition of the workers in halves for 12 to 15 s: both ways, one way, and with a member | 3 | 3.15 s | 2.48 s |
| partition of every worker from the others for 14 s | 1 | 0.53 s | 2.18 s |
| one worker's input is an empty folder for 12 s, or damaged for 10 s | 2 | 1.38 s | 0.25 s |
| one worker is killed four times in 18 s | 1 | 0.15 s | 0.21 s |
| crash of PostgreSQL | 1 | 0.14 s | 2.07 s |

**At 26e5fda no promise was broken**, in one round. Of the 493 runs, 393 finished, 30 were cancelled, and 70 failed as they should, being
`overflowing.yaml`. The 216 other runs got 86 pauses, 43 resumes, 128 cancels and 84 deletes that were acknowledged, and about 1,000
repeated submissions. PostgreSQL held 411,708 rows of 259 runs, none of them twice. The longest wait of a follower was 1.39 s.
No node panicked or stopped by itself. The round was judged on the clients' machine, which was then shut down by mistake before its
history had been copied, so only the verdict and the nodes' logs could be read afterwards.

The longest wait came after the catalog was emptied, with about 650 runs on record. By the logs, etcd took 2.2 s to form a quorum, and the
workers took 4.4 s to write the records back. Runs that had not yet begun then said `looking for workers` for 3.3 s more. No limit is
promised for this wait.

**The check was repeated at afb6dde, after the last fixes, and again no promise was broken.** It was run once, on 12 new machines, with the
same faults, timetable and seeds. Of the 318 runs, 255 finished, 18 were cancelled, and 45 failed as they should. The 207 other runs got
82 pauses, 41 resumes, 123 cancels and 79 deletes that were acknowledged. PostgreSQL held 270,518 rows of 240 runs, none of them twice.
The longest wait of a follower was 1.92 s, and no run waited over 8 s, outages aside. No node panicked or stopped by itself.
At the end `status` listed every run that had been accepted and not deleted, but for two. Their deletes had been refused with `too few workers`
during a partition and had taken effect all the same, which `docs/guarantees.md` allows.

That round got through 35% fewer runs than the first in the same time. The logs point to slower machines: from starting a worker's Python launcher to
the worker's first line of log took 236 ms in the median, against 144 ms. The two commits were not timed on one fleet, so a loss in the engine
is not ruled out.

The scene `secured` was also run once at afb6dde, on one host. It had found [a revoked token's submission](a-catalog-that-forgets.md) and had not been
replayed since that was mended. It revoked 77 tokens and deleted 82 runs through 16 faults, and no promise was broken. The defect was seen
with a revocation 0.1 s before the catalog went back. Here too the last one came 0.1 s before the catalog was set back, and 1.2 s before it was
emptied.

What this check does not cover:

- Forks, amendments, parameters and models, which are not built.
- Hostile workflows, a run that crashes workers, the limits on a run, groups and the audit log.
- On these machines: TLS and tokens, S3, spilling, `baton forget`, a machine that is replaced, slow disks, lossy networks and clocks that are wrong.
- The wait of `results --follow`, and of a follower that reaches only some workers. Only `state --follow` is timed, and it reaches them all.
- That a machine which keeps crashing at most doubles a run's time. The runs here are too short to show it.

## Caches, gateways and large runs, on 64 workers

After 700f9a2 the engine got a cache on disk, a new failure detector, resumed connections, gateways, joins that fetch by key, large
sinks and the skipping of settled rows. Someone who wrote none of that checked the promises again, on 12 virtual machines: 3 etcd members,
8 machines of 8 workers each, and one for the clients and PostgreSQL. With 64 workers a run can use the grid and its gateways. There were two scenes.

- **Many small runs, at f6c8eed.** The fleet used TLS, and had tiny splits, waves and ranges, so that 2 million claims would exercise them.
  Three analysts made 107 runs, of which 89 finished, 4 were cancelled and 14 failed as they should. Another 110 runs were given
  orders. `faults.check` judged the record.
- **Large cold runs, at f8b0f3a.** There were 41 runs of 150 million synthetic claims, mostly two at a time. Each answer was compared with that of 700f9a2.

| faults in both scenes | count |
| --- | --- |
| kills of workers, machines or members | 8 |
| pauses | 5 |
| destruction of the sockets between workers, with `ss -K` | 2 |
| partitions | 6 |
| lossy networks | 3 |
| power losses | 6 |
| old, empty, damaged or full disks | 9 |
| caches that were damaged, swapped or removed | 5 |
| all | 44 |

**No answer was wrong, and no saved version was lost.** The check had four findings, numbered on from those above.

16. **Promise 5 was broken: a pause was reported late.** With the machine of every worker cut from the others, nothing was saved, but all three runs
    in progress said `running` for 14 to 15 s, where the checker allows 10. The failure detector gave up only 16 peers every 1.75 s, so the
    delay grew with the fleet. [Mended](slow-is-not-dead.md#failure-detection) in 28889fb. The simulator then found
    [a second cause](simulator.md#the-third-sweep) of a late pause, which 6660d02 mended.
17. **A broken connection ended the epoch**, though the architecture says that it does not. In both scenes, the runs in progress lost up to four epochs
    in the 3 s in which sockets were destroyed. An aborted socket was not dialled again, as a reset one was. Mended in 28889fb.
18. **The catalog was slow to come back.** Two of three members were killed for 13 s, and clients had no usable catalog for 48 s after their
    restart. No limit is promised for that. The workers' retries seem to have swamped etcd, and 7536099 gave them
    [a circuit breaker](catalog.md#a-circuit-breaker-for-outages). Its effect has been measured on one host only.
19. **A check of the simulator had been weakened.** In 5db2e38 the simulated operator was allowed to `forget` the last witness. After that, no
    check demanded that a run without witnesses pauses, says why and keeps its coordinator, so by reading, the test of that fix would have passed without it.
    8b2502f added the story `last_witness`, which demands all three before the operator acts. Someone who did not write that story has
    read it, and not run it.

**The first scene was repeated once at b90ce791, after the last fixes, by someone else again, and no promise was broken.** It had 211 runs,
and 153 more that tested orders. With every machine cut off, runs were paused within 8.5 and 9.1 s, which is close to the limit of 10, and
no larger fleet was tried. No destroyed socket ended an epoch. The catalog was usable 1.8 s after its two members were back, where it had
taken 50 s. The checker ran out of memory on this record, and judged it at a second attempt, with a smaller cache of files and the same checks.
The second scene was not repeated.

The same person read the tests that had been changed since. The new workloads of `test_quarantine.py` and `test_analysts.py` (939c2e91) are as
strict as before. `test_text.py` no longer looks for a deleted run's text in cached input columns, which do outlive a delete. f09d16f9 made the
random scores avoid a difference in `round` between Baton and the oracle, which was weaker, so the case `rounding_near_a_tie` now fixes
Baton's result.

The scenes' own workflows and timetables are not in
the repository, so the commands in `tests/README.md` repeat the method and not these very rounds.

### A search for wrong answers

At the same time, someone else who wrote none of the new code tried to make it give a wrong answer. They aimed random and hand-written workflows
at skipping, fixed keys, join ordering, fetches, decimals, the Parquet decoder, pins and the cache. They ran on several builds from around f8b0f3a, under
various settings, some with workers being killed, and their rows and outcomes were compared with those of 700f9a2. Over 7,000 comparisons
found **no wrong row**. A mistake that both builds share would not have shown. The search did find three defects of memory and time.

| what it found | what became of it |
| --- | --- |
| A proof over a chain of joins with repeated keys took memory that nothing bounded or claimed: 1.2 GiB in a worker of 256 MiB, for 48,000 rows. | b8d906e bounds a proof's visits and bytes. That workflow now takes 142 MB. |
| A proof evaluated a costly call for rows that a filter drops first, so a run of 0.2 s took 10 s. | Since b8d906e a proof evaluates no function whose result can be of any size. [Other costly ones](settled-rows.md#what-we-got-wrong) it still does. |
| `order-joins` took a many-to-many join out of the loop, ahead of the state table that guarded it. A run that had taken 1.3 s paused for lack of room. | Mended in 85f81d1. The older rule `push-down` [can still do the same](../docs/limitations.md#speed-and-memory). |

## What went wrong with the check itself

- **The second part's two broken promises at 4f5a783.** `an_outage_saves_nothing_and_says_why` found two runs `running`, and one with a new
  version, while every worker was cut from the others. That fault log is worked out from the plan, and put the outage's end 0.28 s after the
  order to mend the network was given. All the answers at fault are from its last 0.08 s, and come after epochs on two machines had begun. Before
  the order, no version moved, and from the tenth second on all 972 answers of `status` had a reason.
  The round was not repeated, and the checker not changed. An
  outage should be logged as ending when its mending begins.
- **The same at c1453e9**, with the checker still unchanged: one run was `running` in two answers, asked for 0.27 and 0.32 s after the order to mend
  the network. The fault log ends the outage at 0.33 s. Before the order, no version moved, and all 1,040 answers of `status` in the last 12.7 s
  were `paused` or `queued`, with a reason. Two runs again went back and forth between the two, as in finding 15. This round was not repeated either.
  The log [has since been mended](fault-log.md).
- The host's disk filled during one round of `replanning`, `s3` and `spilling`, and the recorders could not write. That round has no verdict.
- Three scenes at first tested less than they seemed to. A stream's run held all of a small memory, so the others sat in the queue
  through eight faults. No shard moved with two threads a worker, or with iterations of 2 ms. And the spill files were found by the word
  `spill`, which was in the folder's name too, so the input was damaged; Baton rightly failed the run. A scene now fails unless what it is about happened.
- The first rehearsal gave each node 700 MB. As no run is deleted, the disks filled within two minutes, and the runs paused
  for good, as they should. The recorder was killed before it had read the runs again, so that round has no verdict.
  It gave finding 3.
- Most runs ended within a second or two, and so met one fault at most. The load got `witness.yaml` with 2,000 iterations too.
- Judging 737 MB of history took 240 s. In four processes, without Arrow's threads, it takes 39 s.

## Fault tests that were changed

Someone who wrote none of these changes read every change to an existing fault test or checker from 81e920f to 96333a1.

| commit | change | verdict |
| --- | --- | --- |
| 3614285 | A test of a lost quorum first had the workers read the catalog | **The test was right**, and the change hid finding 5. f74ae94 mended the worker and put the test back |
| 47613fe | Runs that outgrow a worker grew bit by bit; the limit went from 1,200 to 800 MiB | **Three cases were lost:** groups, a window and a state that outgrow it in one batch. The old test still passes. They are back, under the new limit |
| 0802611 | The next minority of the catalog fails only once the last has caught up | The old test was wrong: a member that is catching up has no vote, so at times it took a majority and still demanded progress. That overlap is now a test of its own, which demands that the quorum comes back |
| a98e1e5 | A cancelled run's carried rows need no copies, if none is left | The old check was wrong: nothing reads them. A worker that removes one, or leaves only one, is still caught |
| 85f1098 | A head that is made again frees the files of the one before | The old check was wrong. Files that the new head names stay guarded. As before, its *new* files are checked only at the end |
| 1edcd04, ed7c996 | Listing a folder survives its removal | Races in the tests. The same files are counted |
| 3e116a2, f2797ac | Ports are held; etcd's disks are freed after a pass | No check is touched |
| 276b9e5 | A run may end as `failed` | Only `overflowing.yaml`, which must, at the right version and naming its step |
| cd8ed39 | `delete` needs `--force` while PostgreSQL is behind | Stricter: the refusal is checked too |
| 9de1faf, 9800c9e, 67128a0, 0abee00, b57e22e | The simulator draws more kinds of fault and client, so a seed means something else | Stricter. One allowance is new: a client resumes a run again if the catalog went back amid other faults, which `docs/guarantees.md` assumes |

Three later changes were read, and not run, by someone who wrote none of them.

| commit | change | verdict |
| --- | --- | --- |
| 7c981f6 | Failure B looks when 37, 38 and 39 have each got through with rows, and not when 39 has | The old test was wrong: overlap implies no order, and within one epoch the new one proves as much. **One case was lost:** 38 and 39 work in one epoch, and 37 first in the next, which runs them one by one; `assert moment["epoch"] == firsts[-1]["epoch"]` catches it again, and has been added |
| d9975bd | The queue's `Hall::wait` steps until no run yields | The old test was wrong: it demanded a reservation before the scheduler had heard of the last yield. **One case was lost:** memory is no longer checked amid a series of yields, so a scheduler that admits a run before all in its way have left can pass; the property should `check` after every step, and the loop should fail after `runs.len() + 1` rounds, as endless yields would hang it. Both are now done |
| 8ea9642 | Three listings survive a thread, a process or a temporary folder that goes | Races in the tests. The same processes are found, and "version 4" now means a file outside hidden folders; no limit or assertion is touched |

8323cb3 gave `test_slow_worker.py` another workload. The old test was wrong: the slowed worker had no rows, and so nothing to give up.
The assertions, the slowdown and the limits are the same. The new one forces a shuffle and has three iterations in flight, which is narrower; someone who
had not written it ran it without either, once each, and it passed.

The changes from b44b8d8 to 4f5a783 were read, and not run, by someone who wrote none of them. No fault test lost a limit, a seed or a case.

| commit | change | verdict |
| --- | --- | --- |
| 23c581c | The simulator leaves late copies of submissions and lets months pass. A deleted run may be there if the catalog went back amid other faults | Stricter. The old check never ran in that case, and a deleted run may no longer start anew |
| 4a54452 | The plain way of `run_every_way` also plans again eagerly | The same comparison, bit for bit. Its first random plan may now last for only part of a run |
| 73e8bc5 | Two tests of plans allow a broadcast in the loop, of one column, from the coordinator or from a stage with top-k candidates | **Looser**, as top-k candidates need. But it bounds no rows, and holds for `rings`, `daily` and `offices` too: a large table of keys from the coordinator would pass. It should be allowed only in a plan with top-k candidates |

The changes to the simulator in b6b79b6 and from there to d1085d2 were read, and not run, by someone who wrote none of them.

| change | verdict |
| --- | --- |
| The storm's workers are told the size of their fleet | Stricter. Two exclusions are gone, so new disks now meet an emptied catalog. Workers that are not told the size are simulated only in `blank_workers` |
| The check of promise 4 | Stricter. No version that was shown may go back, with no allowance for a catalog that forgets, and a run's end may not change |
| `long_after` and `old_records` | Stricter. A deleted run's high watermark and its files must go too |
| `runaway_run` | Stricter. The culprit's jobs never end, also while the innocent run finishes, and either run may be admitted first |
| The operator also declares lost workers gone once a new worker has waited 20 s | **Looser.** The engine's new rule needs it when a new worker has fewer than two sponsors. But the operator does not ask whether that is so, and would also free a new worker that waits for a lost machine by mistake. It should act only when the rule cannot be met, as it does for the machine of a lasting fault. No check of an answer or of durability is touched |
| b691905, read later: the full message of a deleted run's error is no longer asked for | The old check was wrong: it waited for the status of a deleted run, which has none. Every run that is not deleted is checked as before |

## As a new user

At a39f181, calibrate, daily, offices and rings on 1 million claims agreed with a separate implementation on DuckDB, on 2, 7
and 16 workers: 12 of 12.

Two workflows written from `docs/workflows.md` alone, k-means and a z-score for each provider on a stream, ran at the first
try; their answers were not compared with an oracle. Of 14 mistakes made on purpose, 12 were refused at submission with the
right line, and one, a repeated key, failed its iteration with the key. One passed in silence: two columns of an `update` in the
wrong order, under their right names. So does a state column that starts as `2` and is then given `z + 0.1`. Both follow
the rule of casting by position, which the document now warns of. It also lacked how to put the highest score first, how
to emit only the last iteration, the name of `generate_series`' column, and that a run waits for ever for a missing batch.

At f203408, in a fresh clone with only the dependencies' build copied in, the README's two commands and its workflow ran as
written, but nothing said where `baton` then was. Repeating all the tests found these:

- A PostgreSQL URL with a bare `?` in its password was accepted, and an `sslmode` behind it was missed. It is now refused.
- `memory_is_never_overbooked_and_no_run_starves` draws new cases each time, and one failed. Its stand-ins let only
  the first of several runs that yield apply again, so it could look when no run had a reservation. They now all do; the assertions
  are the same, the case is kept, and 100,000 more passed.
- `test_b_iterations_37_38_and_39_...` looked at the moment when 39 first got through with rows, and so assumed that 37
  had by then. In one trace 39 was 0.08 ms sooner, and all three went on for 50 ms more. It now looks when all three
  have, which is never earlier; each must still work on rows after that, and no fourth may.

`bash .ci/run` then took 9 and 10 minutes on a busy 32-core host, without building the dependencies. Under `taskset -c 0,1`,
102 of the tests that depend most on timing passed in 12 minutes; the rest were not tried on two cores.
