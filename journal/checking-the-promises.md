# Checking the promises

[docs/promises.md](../docs/promises.md) lists what Baton promises. An independent check records what clients send and get
back while nodes fail under load, and judges that record against the list. Every node is a process, the catalog is three
members of etcd, and each machine is a network namespace of one host. The answers come from runs without faults, which
are first compared with DuckDB.

## Commit b9d8254, the last that was checked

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
which the checker's list lacks. That list is older than this reason. [operations.md](../docs/operations.md#why-a-run-is-not-moving) had it, though only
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
  allowed. [That bug is open](bugs/N-memory-a-small-budget-is-not-kept.md). So was [O3](bugs/O3-every-run-keeps-megabytes-in-etcd.md), though its script passed.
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
