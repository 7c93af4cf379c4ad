# Checking the promises

[journal/promises.md](promises.md) lists what Baton promises. An independent check records what clients send and get
back while nodes fail under load, and judges that record against the list. Every node is a process, the catalog is three
members of etcd, and each machine is a network namespace of one host. The answers come from runs without faults, which
are first compared with DuckDB.

## Commit 8f4de524

That commit's own change, of some ten lines, [was undone afterwards](bugs/N-cluster-a-new-disk-calls-each-retired-worker.md). The engine has no other change since.

Each scene ran once, on a host with up to four runnable threads a core. **None showed a breach.** The scenes of [the check before](#commit-715ab1c1) are explained there.

| scene | seed | faults | runs | operations recorded |
| --- | --- | --- | --- | --- |
| `secured` | 283006 | 10 | 35 | 8,043 |
| `plain` | 283007 | 8 | 28 | 7,553 |
| `tiny` | 283008 | 11 | 31 | 9,200 |
| `fetching` | 283009 | 5 | 21 | 9,164 |
| `power` | 283010 | 5 | 23 | 5,721 |
| `aimed` | 283011 | 5 | 35 | 7,491 |
| `odd` | 283012 | 7 | 41 | 9,229 |
| `together` | 283013 | 5 | 28 | 7,722 |
| `three` | 283014 | 7 | 28 | 5,805 |
| `wide` | 283018 | 4 | 11 | 6,217 |
| `faults.ordeal`, all six | 283004 to 283019 | 68 | 389 | 65,625 |

Twenty staged histories showed none either. Of the 87 scripts for lost data, wrong answers and security, 85 held. Those of L13 and W36 are outdated, and L13's held
with the catalog's new path. The other 74 scripts were not run. What the check before left out was left out again.

It also tried the last three fixes, and showed that [one is incomplete](bugs/N-inputs-a-slow-stale-copy-holds-a-replay.md).

The simulator played 11,810 new random seeds, and 5,910 of its stories, about 70 of each that shows no open bug. Three failed, each by a wait:
944010 has the symptom of [an open bug](bugs/N-catalog-a-lost-machine-keeps-old-files.md), and [945368](bugs/N-inputs-a-later-batch-waits-for-lost-machines.md) and
[945477](bugs/N-catalog-empty-disks-wait-for-forgotten-workers.md) are new open bugs. The aim of 50,000 seeds, and 300 of each story, was not reached.

## Commit 715ab1c1

Four independent testers had an hour: one for this check, and one each for [the core, the clients and connectors, and the operator's tools](bugs/attempts-four-testers.md).
The host had 4 to 13 runnable threads a core. **No record showed lost data or a wrong answer.** The check found two bugs:
[an epoch went back](bugs/N-catalog-a-shown-epoch-went-back.md) (P55), and [a row forged a line of an error](bugs/N-cli-a-row-forged-a-line-of-an-error.md) (P98).

There were 34 scenes, with seeds from 282003 to 282501, 284 faults, 781 runs and 194,953 recorded operations. They were the five usual ones, the six of `faults.ordeal`, and five new ones:

| scene | faults |
| --- | --- |
| `power` | power cuts that drop what workers have not synced, also with a disk or the catalog emptied |
| `aimed` | an old or empty catalog over a frozen coordinator or beside a lost machine; rotting disks; drains; a new name at an old address |
| `odd` | random bytes, hung disks, bad mounts, jumping clocks, blocked TCP and large packets |
| `together` | two to four faults at once |
| `three` | those and power cuts, on three machines and five members |

Twenty staged histories ran twice. The checker failed seven more scenes, which were judged by hand and not run again with their seeds:

- Three, for P24 or P45, while the host's own disk stalled for 38 s. The workers of all three fleets logged that, and their statuses named it.
- One for P45, whose reason was true, and for a `/health` that took 5.4 s.
- Three for a follower's wait of 5.9 to 9.4 s. These and the `/health` were put down to the load, which is not proven.

Two more scenes ran out of time and have no verdict. Thirteen promises were checked only by comparing all answers with DuckDB's. A failover of PostgreSQL, dropped writes of etcd,
a second store of inputs and fleets of over 64 workers were not covered, and the old bugs' scripts were not run.

## Commit 48ad35cb

Each scene ran once, to its end, beside the full CI. The host had up to six times as many runnable threads as cores. **No record showed lost data or a
wrong answer.** There are three new bugs. The first has been fixed since, and the others are open. The build of 149804f was seen to have each of them too.

- [`status --follow` and Python's `wait` give up if they begin during an outage](bugs/N-client-a-follower-that-begins-in-an-outage-gives-up.md) (P29, P36).
- [A run whose turn comes stops naming the stalled disks for a second or two](bugs/N-scheduler-a-run-whose-turn-comes-forgets-stalled-disks.md) (P44, P45).
  The check of 149804f saw the like with full disks, and judged it to be no breach. Here the runs had already named the outage, and P44 says never.
- [A `baton run` that is killed now and then leaves its temporary folder](bugs/N-launch-a-killed-run-leaves-its-folder.md) (P82).

The first five scenes had 150 s of faults. Of the seventeen staged histories, with the seed 281606, one showed the breach of **P82**, and the others none.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 281101 | 10 | 37 | 7,171 | no breach |
| `tiny` | 281202 | 11 | 36 | 7,678 | **P36**, in one `follow` |
| `fetching` | 281303 | 10 | 32 | 6,804 | no breach |
| `secured` | 281404 | 13 | 32 | 6,226 | no breach |
| `wide` | 281505 | 6 | 20 | 7,224 | **P44 and P45**, in 12 and 2 statuses |

The scenes of `faults.ordeal`:

| scene | seed | faults | runs | operations recorded | a follower's longest wait | result |
| --- | --- | --- | --- | --- | --- | --- |
| `secured` | 281801 | 17 | 44 | 6,935 | 2.13 s | no breach |
| `spilling` | 281802 | 9 | 59 | 8,553 | 1.36 s | no breach |
| `s3` | 281803 | 12 | 39 | 8,801 | 0.19 s | no breach |
| `wide` | 281804 | 14 | 29 | 6,990 | 1.33 s | no breach |
| `replanning` | 281805 | 7 | 47 | 5,042 | 1.59 s | no breach |
| `slow` | 281806 | 9 | 10 | 3,637 | 0.01 s | no breach |

The added histories had a stream and one or two analysts as their load.

| history | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| a coordinator is frozen while the catalog comes back old or empty, also in a drain, and before a disk is lost | 281701 | 7 | 80 | 11,578 | no breach |
| power cuts that drop what workers have not synced, also with one disk or the whole catalog emptied | 281702 | 12 | 83 | 11,356 | no breach |
| a hung disk, random bytes, a rotting member, a drain, a cut for large packets, and a dead machine at a restart of the catalog and at a power cut | 281703 | 9 | 48 | 11,366 | **P43**; the checker also failed it for P24 and P45 |

- **P43.** After [a power cut from which one machine did not return](bugs/N-catalog-a-power-cut-waits-for-a-dead-machine.md), nothing was saved for 46 s,
  until it had. That bug is open.
- **P45, 3 statuses.** For 0.7 s after that wait, until the next epoch began, they had the reason from before the cut. As before, this is not counted as a bug of its own.
- **P24.** The cut for large packets stopped saving for 21 s, where the checker allows 20. As before, that is the 20 s of P69, and a takeover.

The 161 scripts that had first shown the bugs were run once each. 157 passed, three did not reach their situation, and one reported its bug.

- **That of [H27](bugs/H27-a-finished-run-that-is-lost-never-says-so.md) reported its bug, which was judged to be the script's error.** It expects that a lost run cannot be computed again once
  its input has changed. The run was computed again, and the reader ended with 0. The script does not keep the rows, so a copy that prints them was run ten times.
  Twice the same happened, each time with the old input in a worker's cache on disk, and the rows were those of the old input, as they must be. In the other eight
  the reader was told that the input had changed. Seven of those had no cache.
- That for [the embedded catalog that empties itself](bugs/L13-the-embedded-catalog-empties-itself-unnoticed.md) writes to `/catalog/v1`, which is now `/catalog/v2`. A copy with that path passed.
- The control of H23 is outdated, as at 66be8e8. A copy without the control passed.
- That of W36 needs a switch that is gone.

**Not covered.** Moved clocks, a failover of PostgreSQL, five members of etcd and bad mounts were in no scene. So the late changes to the vote on inputs met no
second store here, and those to times in SQL were not aimed at. The added histories for full disks, stalled logs, sandboxes, fallbacks and `why` were not run again. No write of etcd's was dropped.
Three changes to the code are later than this commit, and were in no scene: 4c58d74b, c06d336d and the one that mends those two. They touch only casts, times in texts,
the conversion of structs and `status --follow`.

## Commit 149804f

Each scene ran once, to its end, beside builds and tests. The host had up to five times as many runnable threads as cores. **No scene's record
showed lost data or a wrong answer. One aimed history did lose a run's rows:**
[a worker that was frozen while the catalog went back removed pieces of a later run](bugs/N-catalog-a-frozen-worker-removed-a-later-runs-pieces.md) (P18). That is fixed since.

The first five scenes had 150 s of faults. The seventeen staged histories, with the seed 280606, showed no breach.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 280101 | 10 | 79 | 10,624 | no breach |
| `tiny` | 280202 | 12 | 60 | 10,379 | no breach |
| `fetching` | 280303 | 13 | 65 | 10,931 | the checker failed it for P45 |
| `secured` | 280404 | 10 | 56 | 8,891 | no breach |
| `wide` | 280505 | 7 | 28 | 9,229 | the checker failed it for P44 and P45 |

- **P45, 47 statuses in `fetching`.** They said that a worker `is left out, as its disk does not answer`. The handbook lists that reason, and it was true:
  both workers of the stalled machine were named, and no other. The copy of the checker now knows it. It accepts it only for disks that were stalled, on purpose
  or with the host's, and for 10 s after that. Judged again, the record passes. With other names or no stall put into it, it fails.
- **P44 and P45, one status each in `wide`.** The fsyncs of all machines but one had been failing for 18 s when a queued run got its turn. It said
  `looking for workers`, and then `running`. Its first save failed, and it paused with the true reason 0.4 s after its epoch had begun. The checker allows 10 s
  for that, but counts them from the fault. This was judged by hand to be no breach, and the checker was left as it is. Meanwhile the runs in the queue spoke only of the
  memory that they lacked: they name disks that stall, but not those that are full.

The scenes of `faults.ordeal`. No follower's wait needed to be excused.

| scene | seed | faults | runs | operations recorded | a follower's longest wait | result |
| --- | --- | --- | --- | --- | --- | --- |
| `secured` | 280801 | 17 | 65 | 9,140 | 1.38 s | no breach |
| `spilling` | 280802 | 9 | 63 | 10,373 | 0.88 s | no breach |
| `s3` | 280803 | 12 | 105 | 19,527 | 1.22 s | no breach |
| `wide` | 280804 | 14 | 33 | 9,092 | 3.04 s | no breach |
| `replanning` | 280805 | 7 | 70 | 7,666 | 0.82 s | no breach |
| `slow` | 280806 | 9 | 12 | 3,912 | 0.01 s | no breach |

**The last change to the check of followers' waits** (52ce2f6f) was read, and is at least as strict as what it replaced. Of 20,000 random histories, it charged
the follower with more in 268, and with less in none. It never excused over 0.3 s more than the workers had been down, which is what a probe took there.

The added histories had a stream and one or two analysts as their load.

| history | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| a coordinator is frozen while the catalog comes back old or empty, also in a drain, and before a disk is lost | 280701 | 7 | 58 | 9,486 | no breach |
| power cuts that drop what workers have not synced, also with one disk or the whole catalog emptied | 280702 | 12 | 30 | 6,637 | no breach |
| a hung disk, random bytes, a rotting member, a drain, a cut for large packets, and a dead machine at a restart of the catalog and at a power cut | 280703 | 9 | 23 | 8,815 | **P43**; the checker also failed it for P24 |

- **P43.** After [a power cut from which one machine did not return](bugs/N-catalog-a-power-cut-waits-for-a-dead-machine.md), nothing was saved until it had,
  for 47 s beyond the cut. That bug was open.
- **P24.** The cut for large packets stopped saving for 21 s, where the checker allows 20. As at 66be8e8, that is the 20 s of P69, and a takeover.

**Not covered.** Moved clocks, a failover of PostgreSQL, five members of etcd, bad mounts and the hostile workflows were in no scene. The scripts that
had first shown the bugs were not run again, nor were the added histories for full disks, stalled logs, sandboxes, fallbacks and `why`. No write of etcd's was dropped.

## Commit 66be8e8

Each scene ran once, to its end, beside builds and tests. The host had up to 20 times as many runnable threads as cores. **No record showed
lost data or a wrong answer.** There is one new bug, since fixed: [with `in_flight` above 256 a run got too far ahead](bugs/N-protocol-a-large-in-flight-runs-further-ahead.md).
One open bug showed. All other complaints of the checkers were judged by hand to be no breach, for the reasons below.

The first five scenes had 150 s of faults. Of the seventeen staged histories, with the seed 279606, the checker failed that for P76.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 279101 | 8 | 46 | 8,283 | the checker failed it for P45 |
| `tiny` | 279202 | 13 | 45 | 9,644 | no breach |
| `fetching` | 279303 | 11 | 58 | 10,883 | the checker failed it for P45 |
| `secured` | 279404 | 8 | 42 | 7,720 | no breach |
| `wide` | 279505 | 7 | 23 | 8,439 | no breach |

- **P45, 129 statuses.** They said that a worker `is left out, as its disk does not answer`, which the checker's list still lacks. Each named
  a worker whose disk had been stalled on purpose. The last came 1.3 s after the stall.
- **P76 was the checker's error,** here (280 ahead) and at f90e28f. The history was staged three more times, and the catalog read directly. Each
  time exactly 256 versions were open beyond the last commit, and the catalog had that commit or the next. The last machine showed the
  [high watermark](why-the-promises-hold.md#4-only-saved-versions-in-increasing-order), which was 9 to 21 versions behind the commit. The history was
  changed **in a copy**, which compares with the trace's last commit, and allows 256 where it allowed 259. That copy passed with the seed 279607.
  The original, which is not part of this repository, is as it was, and can still fail in this way. [Another check](bugs/attempts-three-late-fixes-and-five-changed-tests.md#the-changed-tests) has read the change.

The scenes of `faults.ordeal`:

| scene | seed | faults | runs | operations recorded | a follower's longest wait | result |
| --- | --- | --- | --- | --- | --- | --- |
| `secured` | 279801 | 17 | 31 | 4,777 | 2.29 s | no breach |
| `spilling` | 279802 | 9 | 44 | 5,002 | 6.76 s | the checker failed it for that wait |
| `s3` | 279803 | 12 | 23 | 4,274 | 4.27 s | no breach |
| `wide` | 279804 | 14 | 32 | 5,956 | 1.44 s | no breach |
| `replanning` | 279805 | 7 | 13 | 1,464 | 16.75 s | the checker failed it for two waits |
| `slow` | 279806 | 9 | 9 | 3,717 | 0.00 s | no breach |

P29 says that a follower does not stall while others can read. In none of the three waits did another client read the version much sooner.
In those of 6.8 and 16.8 s a storm had taken the catalog's quorum, which the log of faults does not call an outage. Other clients were refused
with `no catalog quorum`, and each follower was the first to be served again. In that of 6.4 s three disks had been emptied at once, so the status
named a version that no one could read. That was judged by hand. The check was wrong, and [has been replaced](bugs/N-tests-a-follower-was-blamed-while-no-one-could-read.md)
by one that judges such waits by itself. These two records were not kept, so it has not judged them.
Both scenes were played twice more with their seeds, once with each check. No follower waited over 1.9 s. With the new check, `spilling`
failed for another reason: [a queued run did not name stalled disks](bugs/N-scheduler-a-queued-run-hides-stalled-disks.md). That is fixed.

The added histories had a stream and one or two analysts as their load.

| history | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| power cuts that drop what workers have not synced, also with one disk or the whole catalog emptied | 279701 | 12 | 24 | 6,099 | no breach, and nothing had to be computed again |
| the faults of `wide` at f90e28f, on disks in memory, and then every disk stalls | 279704 | 5 | 48 | 14,674 | no breach |
| a hung disk, random bytes, a rotting member, a drain, a cut for large packets, and a dead machine at a restart of the catalog and at a power cut | 279705 | 9 | 49 | 11,110 | **P43**; the checker also failed it for P24 and P45 |
| all disks are full, alone and with three kinds of cut | 279706 | 4 | 26 | 10,419 | no breach |

The last two had first been run with the seeds 279702 and 279703. Other work filled the host's disk meanwhile, so the recorder lost events
and the stream's batches stopped. Those records prove little. They show no wrong row, and the same complaint about P24.

- **P43.** After [a power cut from which one machine did not return](bugs/N-catalog-a-power-cut-waits-for-a-dead-machine.md), nothing was saved
  for 56 s, until it had. That bug was open.
- **P24.** The cut for large packets stopped saving for 21 s, where the checker allows 20. That is the 20 s of P69, and a takeover. The run
  paused with the true reason after 5 s.
- **P45, 8 statuses** after that power cut said `waiting for _SUCCESS`. For under a second that was the reason from before the cut, until the next
  epoch began. Later ones were true: the run was over 160 versions ahead of what it showed, which the checker does not expect.
- **The 24 s without a save at f90e28f did not come back.** With its faults, and no disk of the host's, the stream stood still for 3.8 s at most.
  In `wide` above it was 6.5 s. This fits a stall of the host's disk. It is no proof, as that record was not kept.

The 161 scripts that had first shown the bugs were run once each. None showed its bug, 157 passed, and four did not reach their situation.

- That of W36 needs a switch that is gone.
- The control of [H23](bugs/H23-removed-input-never-ends-the-run.md) expects a run to fail if a stranger's file is left beside its removed input.
  Now that must be [a file that the run has seen](../docs/guarantees.md#inputs). With such a control, the script passed.
- Those of H3 and O1 met a crowded host: files had more than three copies, and no run was queued. Both passed on a calmer one. That of H3 had missed
  its situation once more before that.

**Not covered.** Moved clocks, a failover of PostgreSQL, five members of etcd, bad mounts and the hostile workflows were in no scene. The added
histories of 24b9b77 for stalled logs, sandboxes, fallbacks and `why` were not run again. No write of etcd's was dropped.

## Commit f90e28f

Each scene ran once, to its end. All ran at the same time, beside builds, so the host had up to 26 times as many runnable threads as cores,
and its own disk stalled twice. Far fewer faults and runs fitted into the 150 s than before. **No record showed lost data or a wrong answer.**
Without faults, all twelve workflows agreed with DuckDB. The checker failed three scenes and one staged history. Its complaints were judged by
hand, below, and that about P76 was settled only by the next check.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 278101 | 12 | 14 | 3,401 | no breach |
| `tiny` | 278202 | 5 | 15 | 5,065 | the checker failed it for P45 |
| `fetching` | 278303 | 6 | 16 | 4,157 | the checker failed it for P45 |
| `secured` | 278404 | 6 | 18 | 4,101 | no breach |
| `wide` | 278505 | 4 | 16 | 6,193 | the checker failed it for P24 and P45 |

The seventeen staged histories had the seed 278606, and ran in three groups side by side. Sixteen showed no breach.

- **P45, 28 statuses.** They said that a worker `is left out, as its disk does not answer`. The checker's list of reasons is older than
  [the table](../docs/reasons.md), which has this one. So it was judged by whether it was true. It was: the named
  workers had logged a stalled disk, in the same seconds in all three scenes. But it outlasted the stall, by up to 2 s in `tiny` and 6 s in `wide`.
- **P24.** In `wide`, a stream saved nothing for 24 s, where the checker allows 20. No fault was being made. Workers of three scenes logged stalled
  disks in that time, and the status said from the seventh second that two machines had yet to sync. This is put down to the host's disk, which
  all machines share, and is not counted as a breach.
- **P76, not settled.** With the catalog frozen, version 324 was opened, and the status then showed 54 as saved. That is 270 ahead, where the
  checker allows 259. By reading, the loop counts its 256 from the last commit to the catalog, which must then have been 68 or later. The history
  asks for the status with one machine left, and that shows only what two witnesses are known to have. This would explain the gap, but the catalog
  was not kept, so it is not proven. The history should compare with the trace's last commit.

**Not covered.** The scenes of `faults.ordeal` and the added histories of the next section were not run again, nor was anything that it lists as
not covered. Three late fixes were [only read](bugs/attempts-changed-tests.md).

## Commit 24b9b77

Each scene ran once, to its end, on a host with three to eight times as many runnable threads as cores. **No record showed lost data or a
wrong answer.** The twelve usual scenes showed no breach. Histories that added the faults behind known bugs found five new bugs, which
have since been fixed, and met two that were open.

The first five scenes had 150 s of faults. The seventeen staged histories had the seed 277606.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 277101 | 11 | 47 | 7,660 | no breach |
| `tiny` | 277202 | 13 | 41 | 8,970 | no breach |
| `fetching` | 277303 | 12 | 56 | 10,370 | no breach |
| `secured` | 277404 | 10 | 62 | 10,522 | no breach |
| `wide` | 277505 | 7 | 25 | 7,745 | no breach |

The scenes of `faults.ordeal` had their default seed. A follower may wait 5 s for a version that others have seen.

| scene | faults | runs | operations recorded | a follower's longest wait | result |
| --- | --- | --- | --- | --- | --- |
| `secured` | 17 | 54 | 8,935 | 1.25 s | no breach |
| `spilling` | 9 | 85 | 12,273 | 0.06 s | no breach |
| `s3` | 12 | 81 | 15,494 | 1.25 s | no breach |
| `wide` | 14 | 40 | 8,027 | 2.79 s | no breach |
| `replanning` | 7 | 80 | 7,760 | 1.65 s | no breach |
| `slow` | 9 | 13 | 4,960 | 0.14 s | no breach |

The added histories had one analyst and a stream as their load. The second, third and fifth used a less optimized build of the commit.

| history | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| logs stall, and a follower's stdout | 277701 | 3 | 16 | 5,314 | **P24 and P29** |
| all disks are full, alone and with three kinds of cut | 277702 | 4 | 37 | 11,689 | **P44** |
| sandboxes with large pages and large replies | 277703 | 0 | 34 | 8,741 | **P75** |
| a paused and a halted run are resumed after a fallback and a power cut | 277704 | 2 | 22 | 5,330 | no breach |
| 30 `why` requests at once, over rows of 1.5 MB | 277705 | 0 | 14 | 4,611 | refusals, see below |
| a hung disk, random bytes, a rotting member, a drain, a cut for large packets, and a dead machine at a restart of the catalog and at a power cut | 277706 | 9 | 36 | 11,011 | **P24, P43 and P45** |

The new bugs:

- [A node whose log stalled was frozen](bugs/N-host-a-stalled-log-freezes-a-node.md). With the fix, the same history showed no breach.
- [With all disks full, a cut was blamed](bugs/N-coordinator-full-disks-are-blamed-on-a-cut.md). With the fix, the same history showed no breach.
- [Sandboxes that passed the common limit made a run retry for ever](bugs/N-sandbox-the-common-limit-blames-the-machine.md). The recorded
  history never reached that limit. A case with smaller splits did, with no other load.
- [A command that failed exited with 0 if its stdout was closed](bugs/N-client-a-closed-stdout-hides-a-failure.md), which was tried by hand.
- [A large reply from a sandbox passed the budget](bugs/N-memory-a-large-reply-passes-the-budget.md): 679 MiB, where 642 are allowed. With the
  fix, the same history peaked at 601 MiB.

The bugs that were open at that commit:

- **P43.** After [a power cut from which one machine did not return](bugs/N-catalog-a-power-cut-waits-for-a-dead-machine.md), nothing was saved
  for the 46 s until it did. For 0.4 s after that a status still had the reason from before the cut, which the checker counted against P45.
- **P45.** A coordinator that got no large packets [said `too few workers`](bugs/N-pauses-a-cut-off-worker-names-an-outage.md) for 1.2 s, though
  four other machines worked. This was found by reading the record.

Two complaints were judged by hand to be no breach:

- **The wide `why` requests.** One alone took 8 s. Of 30 at once, 24 got 503 over HTTP. Of 30 commands, 21 gave up at their timeout of 15 s
  if they knew one worker, and 17 if they knew three. Each said that there was no room, as [documented](../docs/operations.md#sharing-it-between-analysts).
  No answer was wrong. In a second history, with `--timeout 300`, all 60 commands succeeded.
- **The cut for large packets** stopped saving for 24 s, where the checker allows 20 (P24). The run paused with the true reason after 6 s.
  The connection was given up after the 20 s of P69, and another coordinator had begun 4 s later.

**After the fixes.** Two histories were run again on a later build, which had most of the fixes since this commit.

- The last one showed [a new bug, from another fix](bugs/N-client-hedges-keep-each-other-going.md): a command took 54 s (P70). No run's record said
  `too few workers` any more. The waits after the power cut and the cut for large packets were as before.
- That of the sandboxes was repeated twice. Both times its two runs passed the 75 s that the history gives each, where they had taken 62 and
  71 s. The host was busier. Side by side, the builds before and after the fix for the common limit decoded such files in the same time.

**Not covered.** Moved clocks, a failover of PostgreSQL, five members of etcd, bad mounts and the hostile workflows were in no scene. The scripts
of the fixed bugs were not run again. No write that was not synced was ever dropped.

## Commit b9d8254

Each scene ran once, to its end, with 120 s of faults, on a host that other work loaded. No record showed lost data or a wrong answer.
The seventeen staged histories, with the seed 276606, showed no breach.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 276101 | 6 | 71 | 11,057 | no breach |
| `tiny` | 276202 | 9 | 93 | 13,656 | no breach |
| `fetching` | 276303 | 15 | 83 | 12,494 | the checker failed it for P45 |
| `secured` | 276404 | 8 | 79 | 10,807 | no breach |
| `wide` | 276505 | 7 | 27 | 9,409 | no breach |

**P45.** While a machine's disk stalled for 25 s, 25 statuses gave a reason such as `worker-0 and 1 more are left out, as their disks do not answer`,
which the checker's list lacks. That list is older than this reason. [docs/reasons.md](../docs/reasons.md) had it, though only
in its wording for one worker, and the stalled machine had two. The reason was true, and the handbook now has both wordings.

The scripts of the bugs were not run again. What the check of 7fea1af did not cover was not covered here either, but for that stall.

## Commit 7fea1af

Each scene ran once, to its end, with 120 s of faults, on a host that other work loaded. None showed a breach, nor did the seventeen
staged histories, with the seed 275606.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 275101 | 12 | 149 | 16,847 | no breach |
| `tiny` | 275202 | 9 | 115 | 15,315 | no breach |
| `fetching` | 275303 | 5 | 43 | 10,945 | no breach |
| `secured` | 275404 | 10 | 144 | 16,930 | no breach |
| `wide` | 275505 | 11 | 44 | 11,617 | no breach |

The scripts that had first shown the bugs were run once each at 85745df, nine commits earlier.

- All 74 for crashes, hangs and other broken promises passed. Some ask less than the promise does, such as only that no worker dies.
  **One of them passed with a breach of P75:** `max` of a shared text took a worker with a budget of 512 MiB to 646 MiB, which is 4 more than is
  allowed. [That bug is open](bugs/N-memory-a-small-budget-is-not-kept.md). So is [O3](bugs/O3-every-run-keeps-megabytes-in-etcd.md), though its script passed.
- Of the 87 for lost data, wrong answers and security, 86 passed. That of W36 cannot reach its situation, as the switch is gone.
- The histories that showed the four new bugs of the check below now pass too.

**Not covered.** The scenes and the staged histories judge 69 of the 99 promises by number, and each answer is compared with DuckDB's (P5). They did not aim
at the bugs that are open. No scene had S3, moved clocks, five members of etcd, or a restore or failover of PostgreSQL, and the only stall of a disk lasted 0.6 s.
The promises that had been tried one by one were not tried again, nor were the simulator's seeds for L16 and H9. No write that was not synced was ever dropped.
[The fix for a frozen worker that delays a batch](bugs/N-inputs-a-frozen-worker-delays-a-batch.md) is later than this commit.

## Commit eb8067a

Each scene ran once, to its end, on a host that other work loaded heavily. The six usual ones showed no breach: five had 120 s of faults,
and the seventeen staged histories had the seed 273606. The others, of 120 to 180 s, went where no check had been.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 273101 | 9 | 58 | 9,794 | no breach |
| `tiny` | 273202 | 9 | 109 | 16,319 | no breach |
| `fetching` | 273303 | 9 | 33 | 7,033 | no breach |
| `secured` | 273404 | 9 | 52 | 8,824 | no breach |
| `wide` | 273505 | 11 | 25 | 7,886 | no breach |
| wall clocks jump by up to 30 years either way, and monotonic ones leap ahead | 273707 | 15 | 96 | 14,092 | no breach |
| with TLS and tokens, one machine's wall clock is 3 days behind or 11 years ahead | 274212 | 6 | 86 | 14,621 | P29, P33 and P36 |
| nine failovers of PostgreSQL, most to a replica that was behind | 274010 | 14 | 84 | 13,048 | no breach |
| five members of etcd | 273909 | 13 | 76 | 10,583 | no breach |
| the same, with faults of 25 s | 274616 | 5 | 50 | 8,031 | no breach |
| 72 workers | 274313 | 8 | 35 | 10,950 | no breach |
| the same, with faults of 25 s | 274515 | 5 | 32 | 8,781 | P45, as in [O1](bugs/O1-waiting-runs-give-false-reasons-in-an-outage.md) |
| faults within 50 ms of the choice of a new plan, 6 times, with random plans | 273808 | 7 | 10 | 26,625 | two runs did not end |
| the same, 21 times, with the planner's own plans | 274414 | 11 | 104 | 17,926 | no breach |
| `s3` of `faults.ordeal` | 274111 | 12 | 82 | | no breach |

No scene's record showed lost data or a wrong answer. There are four new bugs, of which staged histories found the first three.

- **Rows never reached PostgreSQL, in two ways** (P66 to P68). After a failover to a replica that lacked a run's rows, the status called them
  delivered, and `delete` succeeded. In one history [the workers could not yet reach the new primary](bugs/N-delivery-an-old-report-is-believed.md).
  In the other [the old one lived on, read-only](bugs/N-delivery-a-session-stays-with-the-old-primary.md).
- **With more than 64 workers, one dead machine and a restart of the catalog stop every run** ([since fixed](bugs/N-catalog-a-large-fleet-waits-for-a-dead-machine.md)) until `baton forget` (P24, P43), although all
  other workers have kept running. With 64 workers the run went on after 2 s, and with 66 not in 75 s.
- **One worker whose clock is past a token's expiry ends followers** with `the token has expired`, though the other workers accept the
  token (P29, P33, P36). That [has been fixed](bugs/N-client-one-workers-clock-ends-a-command.md) too.

Some complaints of the checker were the scenes' own doing. The two runs that did not end paused with `too little room`, as they do without
any fault: `BATON_STRATEGY=3` has them send a join of 5 million rows to every worker. With a wrong clock, two workers refused to start
with a certificate that seemed invalid, as documented, and nothing started them again (P72, P73). The followers that gave up left a version
half written (P30).

Three staged histories of five members, some of which died or were stuck as learners, showed no breach. The clocks were moved by a preloaded
library, which etcd ignores, so its own never jumped.

## Commit 9795525

Each scene had 120 s of faults, on a host that other work loaded heavily. A first start, with the same seeds, was stopped after about
a minute, before `plain`, `secured` or the staged histories had any verdict. The check was then run once, to its end. No scene's record
showed lost data or a wrong answer.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 272101 | 13 | 139 | 17,188 | no breach |
| `tiny` | 272202 | 8 | 61 | 10,679 | no breach |
| `fetching` | 272303 | 7 | 67 | 12,529 | no breach |
| `secured` | 272404 | 12 | 86 | 12,541 | P24 and P85 |
| `wide` | 272505 | 10 | 48 | 11,186 | no breach |

- **P24.** One machine's disk stalled, and another's worker was killed. The next epoch began at once, and saved nothing until the stall
  ended 25 s later. That is the history and the symptom of [H1](bugs/H1-a-stalled-disk-hangs-the-next-epoch.md). The logs do not show
  which read waited.
- **P85.** [A worker without a quorum gave a run's status to a revoked token](bugs/N-api-a-revoked-token-reads-without-a-quorum.md),
  which is a new bug.

The seventeen staged histories, with the seed 272606, showed no breach. Of the 88 scripts for lost data, wrong answers, security and C1,
87 passed. That of W36 cannot reach its situation, as before. The scripts of the other fixed bugs were not run again, nor were the
promises that had been tried one by one.

One more history was staged, in which a user acts while
[a backup from when the cluster had one machine](bugs/N-catalog-a-backup-of-a-cluster-of-one-machine.md) is believed. **It lost saved
versions for good,** and showed that this open bug also breaks P18, P50, P53 and P55.

The fixes to sort keys and the keys of maps are later than this commit. S3 was not part of any scene.

## Commit e7b72ee, after most of the fixes

Each scene had 150 s of faults, on a host that other work loaded heavily. None was run twice. No record showed lost data or a
wrong answer.

| scene | seed | faults | runs | operations recorded | result |
| --- | --- | --- | --- | --- | --- |
| `plain` | 271101 | 11 | 48 | 9,986 | no breach |
| `tiny`, with the faults below | 271707 | 6 | 58 | 11,734 | no breach |
| `fetching` | 271303 | 12 | 69 | 12,224 | no breach |
| `secured` | 271404 | 11 | 61 | 9,571 | P44, by [H4](bugs/H4-a-run-whose-disks-stall-never-says-why.md): `running` for 21 s while all disks but one stalled |
| `wide` | 271505 | 10 | 31 | 10,015 | P45, by [O1](bugs/O1-waiting-runs-give-false-reasons-in-an-outage.md): a run blamed the queue while every machine was cut off |

In place of its usual faults, `tiny` had those behind known bugs:

- the catalog and one machine came back old, and another time empty, while a second machine was away;
- a machine came back empty under a new name, at its old address;
- bits were flipped in a running member's file, and then the members restarted in turn;
- a machine died, and then the whole catalog restarted;
- a machine's fsyncs failed.

The seventeen staged histories, with the seed 271606, showed no breach. Nor did P40, P69, P78, P89 and P97 to P99, which were
tried one by one. In every scene each machine came back, so none met the new wait for a dead one.

Of the 109 scripts that had first shown the bugs that count as fixed, 107 passed. That of C13 showed its bug, whose fix is later
than this commit. That of [W36](bugs/W36-setting-decides-whether-a-run-fails.md) cannot reach its situation, as the switch is gone.

What the fixes say that they assume was then held against the promises in their strong form. That gave four more bugs:

- [a witness that returns with a cancel does not bring back the saved versions](bugs/N-catalog-a-late-cancel-drops-saved-versions.md);
- [`BATON_CACHE_DIGESTS` can change an answer](bugs/N-inputs-cached-digests-miss-a-write.md);
- [a token from a fast clock is not revoked](bugs/N-api-a-token-from-a-fast-clock-is-not-revoked.md);
- [after a power cut, runs wait for a dead machine](bugs/N-catalog-a-power-cut-waits-for-a-dead-machine.md).

S3 was not part of any scene.

## Commit ae3bbdf, with new seeds

Each scene had 120 s of faults, on a host that other work loaded heavily. None showed a breach.

| scene | conditions | seed | faults | runs | operations recorded |
| --- | --- | --- | --- | --- | --- |
| `plain` | five machines | 270101 | 9 | 71 | 10,850 |
| `tiny` | eight workers, small waves, splits and ranges, eager replanning | 270202 | 10 | 83 | 12,129 |
| `fetching` | the same, with joins that fetch by key, and no cache on disk | 270303 | 8 | 86 | 14,778 |
| `secured` | TLS, tokens and PostgreSQL | 270404 | 11 | 115 | 14,803 |
| `wide` | 56 workers | 270505 | 11 | 57 | 13,886 |

Seventeen staged histories, with the seed 270606, showed none either. That commit had 144 bugs all the same, so random faults
are weak evidence: they seldom make the histories that those bugs need.

P12, P40, P69, P78 and P89 had never been checked, and were tried one by one. That found one more bug,
[N-http-head-limit](bugs/N-http-head-limit.md). P90 to P99 were added after a comparison of the list with parts of the documents.
