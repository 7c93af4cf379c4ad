# Giants under churn

**Problem.** On [the bad day](where-the-time-goes.md#the-day-on-that-fleet) no run over all claims ended. The aim is six times the time alone.
On a second such day `rings` had 14 epochs in 290 s, and never reached its loop. Its logs and its `explain` show why:

- **Every epoch began the shuffle anew.** It scanned 27 billion claims of 10, and sent 113 GiB where one pass sends 60. [Waves](resuming-a-shuffle.md) began at 384 MiB of input for each thread, and it has about 130.
- **No epoch lasted.** They had 20 to 59 s. A leaver cannot be relieved before its rows are prepared, so it left with them, and the next one gave notice.
  One left early, because the run seemed paused for a second.
- **It waited for threads.** 41% of its jobs' time was in no operator, which we take for time in which they had given way. A worker owed it a fifth, divided by the analysts there.
  A shuffle stops for any one receiver, so all went at the pace of the worker where it got least.

## The floor of a recovery

We expected to need second copies of shards, or senders that keep what they sent. But by the calm run's figures, to scan 25 million cached claims and drop most takes a worker about 0.5 s, an heir builds a shard in 0.2 s, and the lost splits are one for each of 128 workers.
That is about 2 s, where the day took 25. On one host a recovery took 1.5 to 2.3 s. Copies would cost every run 60 GB of network, and memory that `rings` lacks, so **they were not built.** The time was waiting.

## The changes

These are single runs of `bench/churn.py`, with 16 workers that shared 6 cores, on a host with four busy threads for each core. Two equally built binaries ran side by side. `rings` read 96 million claims with 800,000 providers from SeaweedFS.
All digests were the calm run's. **None of this has been timed on a fleet.**

| change | what it did |
| --- | --- |
| The first run that spans most of a fleet is owed **a third of each worker.** | Beside three analysts who never pause, `rings` took 1.9 times its calm run, against 3.9. The price: their small runs took 8.2 s meanwhile, against 6.5. |
| After a failure, a shuffle that had no waves gets **smaller ones.** A calm run pays nothing. | With a death every 4 s and 10 s of work before the loop, that began in the fifth epoch. Before, it began only when the deaths had stopped. |
| A large reader **rests no longer than it waits for an answer.** It had rested 0.1 s for each request whenever answers were late, whoever had made them so. | With nine answers in ten 30 ms late, four workers read 1.2 GB in 11.4 s, against 18.8. Unshared they take 3.1 s, as they then have many requests out. |
| A standby begins only when **all** workers are prepared, and not when the coordinator is. It had found the heirs without their shards, and had everyone scan a second time. | The first standby after a recovery took 0.4, 4.6 and 10 s, against 10 to 14. All but 0.4 to 2.5 s of that is now planning, which these builds do unoptimized. |
| Copies of shards, and the planning of a standby or of a fleet-wide epoch, are **brief jobs.** They had waited behind each step of a first version. | No clear gain here. Other standbys had taken 0.4 to 8.6 s, and now took 0.5 to 4.4, of which 0.2 to 1.6 was copying. |
| A leaver **stays longer,** by twice the guess at the run's preparation and 55 s at most. That is 45 s for 10 billion claims in S3, and 3 s for 200 million. It still goes as soon as it is relieved. | Not timed alone. The price is a slower upgrade. A worker that is killed after 30 s is lost as before, and has then not copied its files away. |
| Within that extra time, the switch waits until later versions have had as much time as the epoch's first. | Not timed alone. In a rolling restart `rings` had saved exactly two versions in each epoch. |
| After a death that has lost shards, leavers go at once, as all scan anyway. | Not timed. It spares an epoch. |

All together, with those analysts, a death a minute, and restarts as in the manual (`busy-day`), against the calm run:

| | before | now |
| --- | --- | --- |
| seed 1; the standby did not yet wait for all | 5.8, in 13 epochs | 4.3, in 6 |
| seed 2, with fault tests on the same cores | over 10, with 6 versions of 20 saved by then | **over 10,** with 15 |

## Why `rings` began slower

On 400 workers its second to seventh iterations took 4.1 s, and b5b3acb8's 2.6. We suspected the stage that combines by machine. The machines' own counters acquit it.

| those iterations | s each | core-seconds of the median machine | the least idle machine: was idle; lost to its host |
| --- | --- | --- | --- |
| b5b3acb8 | 2.6 | 12.6 | 17%; 18% |
| new | 4.1 | 12.8 | 7%; **51%** |
| new, on the fleet before | 3.7 | 9.5 | 11%; 56% |
| new, on 24 machines | 3.1 | 10.8 | 6%; 57% |

Both builds did as much work, and the new one met a machine that had half of its cores. That machine was hardly ever idle, so it waited for no stage.
On one host, with 48 workers on six machines of which one was stopped for 55% of the time, an iteration took 0.46, 0.62 and 0.53 s with the rule, and 0.62, 0.46 and 0.52 s without.

A later run took 274 s, where an earlier fleet had needed 151 with the same plan. It had moved rows for speed three times, and a new epoch costs it about 20 s.
Its workers spilled the shards that they were given, so 3 GiB barely hold what it remembers. Two changes make room:

- A numbering reserved memory for the results of all calls, and keeps only those of the fixed ones.
- Edges that go by machine have no relays, and so keep their order. They now send fixed columns once and not twice, and keep one earlier frame for differences.

With a twelfth of the fleet's rows and memory, a worker was 5 to 18 MB smaller, of about 130 that its rows take. Processor time fell by 2 to 4%, which is noise. A prefetch in the gather and the scatter gains 10 to 20% in C, and was not built.

## What stands in the way

- **An epoch's first version cannot be resumed, and costs six later ones:** 4.9 s of each worker against 0.75, and 10 s on a calm fleet. With a third of a thread it is about as long as the gap between two restarts.
  By arithmetic `rings` then needs 450 to 700 s of the 900 that it may take, if no other giant runs. Only keys that outlast an epoch would change that, and [a standby that rehearses a whole version](standbys.md#where-it-stands).
- A run that is still preparing takes no machine back, so it shrank from 400 workers to 336.
- Giants that do not fit in memory together still take turns.
