# Work that moves within a version

**It is off by default** (`BATON_SHARING`). It gains on one host, and on a fleet once the copies are there, but both fleets were slower while they copied.

## The problem

Each version waits for its slowest worker. On 50 machines the busiest worker of `logistic` took 373 ms where the mean one took 122, and an iteration 436 ms.
[The record](what-a-version-waits-for.md) shows that the slowest changes too often for rows to follow: after a move for speed another machine was the slowest, and the pace was the same.

**The roofline** is the mean busy time, plus the markers' round of 10 to 30 ms. With one worker at a part *s* of the usual speed and *K* helpers, a version takes (1 + *K*) / (*s* + *K*) of its calm time:
1.15 for a third of the speed and four helpers, and 1.11 with six. That worker must then give away 62% of its rows.

## The design

A stage's rows in one version are **pieces**, of a batch each. They are in six **lots**, and each lot has a **helper** on another machine. The protocol is `protocol/sharing.rs`.

- **The owner is the only arbiter.** It takes pieces from the end of its lots. A helper asks when a sixteenth of its own pieces is left, so the answer is there before it runs dry.
  The owner grants a seventh of what it is behind, from the front. The helper runs those in its own lanes, so their results are in its own stream before its own `Close`. No marker changes, and nothing is merged afterwards.
- **No new recovery.** A lost word or a death ends the epoch, as for any message. An owner answers from its network thread, whatever its lanes wait for, so no worker waits for another's progress.
  When a lot runs out, its owner says so unasked. Otherwise the slowest worker would end each version with a question to six others, of which one may have no core just then.
- **A breach is never an answer.** Each `Checkpoint` brings a sum over the names of the pieces that its worker has run, less those that it owns. A version whose sum is not zero is never complete, and ends the epoch.
  It is in `Checkpoint` and not in `Close`, as nothing is shown before it is saved, and hubs already merge those: 8 bytes, and no work for relays.
- **A worker that skips rows neither lends nor borrows** in that version. The other design is [below](#rows-in-doubt-a-trade-off-that-lost).
- **Copies are named by batch, and not by split.** Two builds of one split have the same rows in other batches, so only whole splits could be granted, and a worker has about 16. A batch gets a name once, which its copies keep.
  A later epoch or run finds them. They are never spilled, written or reported to the coordinator, and any other use of the memory drops them first.
- **Which stages.** All that scan a scattered prepared table, unless their lanes have numbered their rows, or two scans must meet on one worker (`sharing/ties.rs`).

Considered, and not built:

| | why not |
| --- | --- |
| A box for each lot on each holder | Passes are a third of a cold `calibrate`, and would be made twice. A lot could only be granted whole. |
| Both holders work from opposite ends without asking | They overlap, so receivers would have to hold rows until `Close`, and relays could not merge. |
| Helpers on the same machine | Cheap to copy, but on the fleet whole machines were slow: 229 and 181 ms on the slowest two, against 111 on the median one. |

## When to copy: both rules lost on a fleet

A copy costs its owner about two evaluations of its rows, and the helper as much. The helper decodes only when its thread is idle, which paces its requests. The owner encodes at once, or the one that most needs help would never get to it.

**First rule: every worker that waits for a fifth of the loop copies an eighth of each of four others.** On one host that was right. On 400 workers with 10 billion claims, in one run:

| `logistic` | without | while it copies: versions 1 to 30 | from version 80 on |
| --- | --- | --- | --- |
| an iteration, ms | 436 | **650** | **185** |

The steady pace is 0.42 of the other, and threads are busy for 70% of it. But it copied 188 GB, and two moves for speed came in between. My wrong guesses: that a row has 14 bytes, where it has 32;
that idle cores make a copy free, where the network is the dear thing and a starved machine pays most for it; and that half of the rows is enough, where machines were three times as slow.

**Second rule: a helper copies what its owner has been behind by,** twice within four versions, and only if that owner is busy for half of the loop. That may be all of its rows. A slow worker is never ahead, so it receives nothing.
Need alone would lose the beginning of every new spell of slowness. So a helper that waits for a third of the loop also **insures** half of its lot, for as long as chunks arrive quickly enough to finish within five iterations.
With links of 200 Mbit/s that stops after the first chunks: 237 MB were copied, against 1,116 MB over loopback.

That rule ran on 192 workers with 4.8 billion claims, in one run of 80 iterations each. Those machines were less uneven, so there was less to gain: without sharing the mean worker took 180 ms, and the busiest 296.

| `logistic`, ms an iteration | all | version 5 | 17 | 29 | 41 | 53 | 65 | 77 | copied |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| never | 299 | 274 | 307 | 292 | 280 | 288 | 381 | 413 | |
| auto, cold | **443** | 386 | 520 | 537 | 616 | 427 | 368 | 331 | 78 GB |
| auto, warm | **461** | 559 | 717 | 480 | 563 | 378 | 293 | 264 | 12 GB |

Need did not keep the copying small: where many workers are near the pace, each is behind some helper now and then. Half of the table was copied after all.
In the slow versions all workers wait for 200 ms or more beyond the busiest, and the last `Open` is 30 to 180 ms late, against 6 to 30. **The cause is not known.** Words and markers may wait behind copies in the network,
or each `Close` for an owner that has no core. The hosts also took more in those runs: 25 to 34% of the last machines, against 1 to 25%.

To try next: record when each question leaves and its answer comes; time a third run, which copies nothing; let a helper give up a question that is not answered in time, which needs a word of acceptance before a grant counts;
and let only the few workers that Loop End has waited for ask for copies, with a bound on the bytes for each version.

## On one host

`bench/sharing.py` and `bench/churn.py`, with a core for each machine, on a host that other work kept busy. The runtime was only lightly optimized. Each figure is one run, in ms an iteration, cold and then warm.
"Side by side" means two clusters of four cores at the same time, and the two turns swap their cores. All digests were equal.

| | never | auto |
| --- | --- | --- |
| `logistic`, calm, side by side | 110, 106; 113, 113 | 103, 93; 108, 101 |
| `logistic`, wandering, eight cores, first rule | 257, 261 | 168, 172 |
| `logistic`, uneven, eight cores, first rule | 179, 169 | 132, 128 |
| `logistic` with three versions in flight, side by side: calm; uneven | 58, 59; 74, 84 | 59, 58; 75, 74 |
| `bayes`, side by side: calm; uneven | 96, 103; 139, 130 | 91, 92; 117, 116 |
| `churn.py`, `logistic` on eight machines, three seeds: calm, in seconds | 13.1, 13.6, 11.5 | **14.2, 14.7**, 11.6 |
| the same, wandering | 26.0, 27.6, 23.0 | 19.9, 17.0, 14.7 |
| so against its own calm run | 1.98, 2.02, 1.99 | 1.40, 1.15, 1.27 |
| `churn.py`, `calibrate`, one seed, in seconds: calm; wandering | 6.9; 9.4 | **7.6; 10.4** |

No run on that host is truly calm, so most of the calm ones made copies. Whether the last row is noise was not found out.

## Rows in doubt: a trade-off that lost

A stage that skips could share whatever its owner would run: the rows in doubt, while the owner adds its own settled groups. That needs no box on the helper, and [it was built](sharing-rows-in-doubt.patch).

| `calibrate`, ms an iteration | never | with rows in doubt shared |
| --- | --- | --- |
| wandering, eight cores | 67, 80 | 56, 62 |
| calm, side by side | 33, 31; 31, 31 | 34, 36; 35, 36 |
| uneven, side by side | 52, 45; 49, 46 | 55, 50; 52, 49 |
| 400 workers | 121, 143 | 105, 143 |
| calm, with those rows cut into 32 pieces | 39, 40; 39, 38 | **58, 58; 56, 56** |

It gains a fifth where one machine at a time is slow, and elsewhere loses up to a sixth. Busy times are the same, so the loss is waiting. The likely cause is that an owner can answer only once it has chosen its box, which needs a thread,
so each `Close` waits for the passes of its partners. The last row was my guess that ten batches are too few to share evenly. Small batches cost that stage 60% more, and the next one 70%.

## What stands in the way

- **`calibrate` gains nothing.** On the fleet a mean worker is busy for 25 ms and the busiest for 117. Its 17 stages follow each other over all workers,
  and on a starved machine their fixed costs count, which no helper can take. Such a machine must be left out.
- **A starved machine gives its rows away slowly.** All of them must pass its own network. A [standby](standbys.md) can read them from the source instead, so moves for speed stay. They act on the slowness that sharing leaves.
- **Half of the project's workflows scan a sharded table,** as `rings` and `kmeans` do. A lane there has one shard and remembers its keys, so only a whole lane could move. They gain nothing.
- **A death is no cheaper.** Copies are parts of splits, so the next epoch reads the dead worker's as before.

## How it was checked

- The model (`protocol/sharing/tests.rs`) runs up to nine workers in any order of steps and words, with deaths, with a worker that only answers, and with forged grants, which the balance must show.
- The simulator's stories `shared_rows` and `shared_storm` run the real workers. Two planted bugs run a piece twice, and never. Each fails 24 seeds of 24: the balance ends an epoch that nothing else could.
- `tests/faults/test_shared_rows.py` checks every version against DuckDB while a slow worker and a helper die.
- Sixty workflows gave the same digest with `BATON_SHARING=always` and a starved worker as with `never`. Twelve of them had borrowed rows. That was while rows in doubt were shared too.
