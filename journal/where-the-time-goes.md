# Where the time goes

## The question

The main job at full size is `calibrate` over 10 billion claims in a Delta table in S3, on 400 workers. How far is it from what that hardware could do, and which phase, and which machines, make up the difference?
One host has neither the rows nor the network, and 16 machines with synthetic claims had no store. So this takes 50 machines of 8 cores, after a trial of the scripts on four.
The same fleet is then pushed: restarts beside a giant, a loop that shuffles, and the whole bad day.

## The method

`bench/sampler.py` reads each machine's counters five times a second: the kernel's, the processor time of Baton and of the store, and the values that each worker has scanned.
`bench/fleet --record` collects them with each iteration's times, and `bench/phases.py` prints the rows below. Recording cost nothing that could be seen: 10.65 s with it, and 10.67 and 13.65 without.

Fleet I had 400 workers of one thread, and a SeaweedFS with two copies of each file on the same cores. Traffic goes through tunnels that use those cores too; that is `sending`.
The machines' hosts took 6 to 13% of their time in all, but 35 to 60% from about five of them. Which five changed over minutes. Commit e6de902e; [all runs are kept](../bench/results/fifty-machines/fleet-i.jsonl).

## The limit

- **Reading.** The ten columns are 208 GB. `bench/day download` fetched the same ranges and threw them away, in **17 s** on the median machine, 24 s at 90% and 34 s on the last. Decoding can overlap that.
- **The loop.** A full pass in C took 4.3 ns a claim on these machines (the median, with all eight cores at work), so 100 passes take 10.7 s on 400 cores. But only 2% of the rows are in doubt in an iteration, and 0.9% are flagged. Doing just those at that speed takes **0.3 s**.
  The state's round is two hops of 1 ms, with three versions in flight, which is less.

So a cold run needs 17.3 s, and a warm one 0.3 s. For `logistic` C takes 3.1 ns a claim, which is 78 ms an iteration. For `rings` it takes 2.0 ns, or 50 ms, without any exchange.

## The table

`calibrate`, cold: **50.7 s, which is 2.9 times the limit.** An earlier run, on which the hosts took more, took 68.2 s. b5b3acb8 took 52.0 s between them. All had one digest.

| phase | limit | half of the machines had finished | 90% | the last | up to the 90%, of all cores' time | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| submitting, one request | | typically 0.9 s | | 1.3 s, the worst of 12 | the Delta log is read, and the run planned | |
| reading and joining, from the submission | 17 s | 37.6 s | 38.4 s | 39.6 s | computing 8%, kernel 9%, sending 9%, the store 19%, disk 0%, taken by hosts 9%, **waiting for the store 46%** | They waited for others. Splits go to whoever is free, so all end together, when the store's slowest server has sent its part. |
| the loop and the last row, 100 iterations | 0.3 s | | | 50.7 s | computing 28%, kernel 13%, sending 9%, disk 1%, hosts 7%, **waiting 42%** | |
| one of them, from its `Open`; about eight overlap | 3 ms | 646 ms | 657 ms | 704 ms | at work on it 6%, waiting for the `Open` 1%, **for an earlier stage or a thread 92%**, for the others to end 2% | A slower machine. The busiest worker took 125 ms and the mean one 37. The three that were most often the busiest had lost 27 to 35% to their hosts. |

Warm it takes **10.7 s** (13.7 and 16.7 in worse runs; b5b3acb8 9.2), which is 35 times the limit, and level with full passes in C.

| an iteration, in ms | takes | limit | half | 90% | last | the mean worker is busy | the busiest | cores wait |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| warm `calibrate` | 89 | 3 | 727 | 740 | 786 | 24 | 94 | 50% |
| `logistic` | 436 (274 later; b5b3acb8 293) | 78 | 136 | 255 | 449 | 122 | 373 | 65% |
| `rings` | 2,750 | 50 | 5,676 | 5,790 | 5,914 | 660 | 1,662 | 55% |

## What it says

- **The load is the store's.** In the slower cold run one server was never idle from the 12th to the 46th second, with half of its time taken by its host, and for the last 8 s it alone was sending. A store of its own would not have that.
  Baton's part is the first 6 s, in which no claim is fetched: the 30 splits of `providers` went to the first 30 workers, so four machines broadcast 5 GB while 46 were idle.
- **`logistic` is all tail.** Half of the machines have ended after 136 ms, under twice the limit. The rest is five machines that are three times as slow, and not twice, as the designs had assumed. Second holders for half of each worker's rows cannot hide that.
- **`calibrate` has no tail that shows, because each stage hides it.** Seventeen stages follow each other, and each waits for the slowest machine, so all end together. An iteration takes what its busiest worker takes.
  Even the mean worker's 24 ms are eight times the limit, and mostly not rows: 37% is ranking, for which every worker sends its first 110 rows of each region, and a quarter is setting up lanes and filling tables.
- **`rings` waits for its exchange,** which is 6 GB an iteration, and its first save comes 25 s after its last read.

Our wrong guess: since all machines ended their reading together while half idle, we first blamed a shuffle's back-pressure. The plan has no shuffle.

## The day on that fleet

It was played with the first mends of standbys and without shared rows, with all four hardships, and stopped after 271 s and 758 runs. **No answer was wrong, and every aim was missed.** Workers were busy for 37% of the time.
The report's "85% offered" is too high, as it counts what 400 idle workers use during each run alone.

| | typical | the slowest 1% | against the time alone | not ended |
| --- | --- | --- | --- | --- |
| a query | 0.41 s | 8.2 s | | 0 of 710 |
| a small run | 4.8 s: 1.1 submitting, 0.7 queued, 2.6 running | | 3.3 times; 12.6 | 18 of 641, none older than 11 s |
| a medium run | 37 s | | 4.7 times; over 8 | 24 of 112, up to 74 s old |
| over all claims | | | | all 5 |

`rings` saved nothing in ten epochs, where alone it saves after 27 s, and four more giants queued behind it. Even an epoch of 59 s did not finish version 0 beside the small runs, and each death or regrouping threw its shuffle away.
About 15 medium runs were open at once, each on 110 workers, so every version of each waited for a thread that three others wanted.

## After the first changes

Whether shared rows pay, and what a restart now costs, depends on a real network and on machines that are really slow. About one in ten is, so the smallest fleet that surely has one is 24 machines. It reads synthetic claims, as the store is not in question.

It had 192 workers, 4.8 billion claims, no AVX-512, and commit 8f8b8996. The builds took turns on it, and [each figure is one run](../bench/results/twenty-four-machines.jsonl). Its hosts took 3 to 12%, more as time went on.

| | b5b3acb8 | new | new, with shared rows |
| --- | --- | --- | --- |
| an iteration of `logistic`, ms | 628 | 299 | 443; 461 |
| `calibrate`, cold, s | 29.0; 38.2 | 35.3; 36.3 | 29.2 |
| warm | 11.5; 15.3, 20.5 | 15.8; 18.9, 19.9 | 23.7 |
| `logistic` with a restart every 8 s: against its calm pace; the longest pause | | about 1.5; 1.8 s | |
| an iteration of `rings`: the first ten; from the 20th on | | 3.2 s; 1.2 s | |

- **[Shared rows lost](sharing-within-a-version.md), so they are off.** A restart's pause, which had been 11.7 s, is mended.
- **Warm `calibrate` may be slower than b5b3acb8.** We suspected the stage that exchanges by machine add. Without that rule it took 26.7 and 30.0 s, so that is not it, and the fleet's own drift is larger than the difference.
  In both builds a version passes seven exchanges between all workers, and each takes about 0.2 s: one turn of the slowest worker, whose only thread is already at a later version.

## At full size again

The question was what these changes have done to the table above.
Fleet J was like I, but without AVX-512, and had commit 9fd4f500. Its hosts took 2 to 5% in all, and up to half from two or three machines. C took 4.9 ns for `calibrate`, 3.9 for `logistic` and 2.5 for `rings`, in the median of nine machines.
The download was not repeated, so its limit is I's. The builds ran new, old, new, with equal digests wherever two runs can be compared. [Each figure is one run](../bench/results/fifty-machines/fleet-j.jsonl).

`calibrate`, cold: **51.6 and 66.1 s, which is 3.0 and 3.8 times the limit;** b5b3acb8 53.3 s. The table is of the slower run, as only that was recorded.

| phase | limit | half of the machines had finished | 90% | the last | up to the 90%, of all cores' time | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| submitting | | 0.9 s | | | | |
| reading and joining | 17 s | 48.1 s | 49.9 s | 50.3 s | computing 8%, kernel 11%, sending 9%, the store 17%, disk 1%, hosts 3%, **waiting for the store 51%** | They waited for others: they had 0.9 of the usual work, and were idle for over half of the time. |
| the loop and the last row | 0.4 s | | | 66.1 s | computing 28%, kernel 8%, sending 10%, disk 1%, hosts 4%, **waiting 50%** | |
| one iteration | 4 ms | 1,036 ms | 1,044 ms | 1,133 ms | at work on it 5%, **waiting for an earlier stage or a thread 94%** | A slower machine: one that lost 48% to its host was the busiest in half of the iterations, with 169 ms against a mean of 48. |

| | limit | b5b3acb8 | new | aim |
| --- | --- | --- | --- | --- |
| warm `calibrate`, 400 workers, s | 0.4 | 11.9, 11.0 | **14.7, 14.5; 12.5, 14.0, 13.2** | 0.55 of the old |
| an iteration of `logistic`, ms | 98 | 434 | **418** | 0.55 |
| an iteration of `rings`, s: the second to the seventh; from the 20th on | 0.06 | 2.6; not run | **4.1**; 1.7 | 0.2 |
| its bytes between machines for an iteration, GB | | 11 | 1.5 | |
| synthetic claims on 50 workers of 8 threads: `calibrate` cold; warm, s | | 28.3; 11.7 | 23.6; **9.5** | 0.55 |
| an iteration of `logistic` there, ms | 98 | 471 | **300** | 0.55 |

**Is warm `calibrate` slower than before?** On three fleets the old build had mostly come out ahead, with the same processor time (1,650 to 1,730 s) and as many packets. But each old run had also met calmer hosts.
So both builds were kept running side by side, on 5 billion synthetic claims, and took turns run by run. The old took 13.5, 10.7 and 12.4 s, and the new 11.3, 10.7 and 16.4, the last with a move for speed in it.
A first turn does not count, as a third cluster was at work. We cannot tell the builds apart, and a small loss is not ruled out. A move in so short a run seems to cost more than it gains.

## What stands in the way

1. **`calibrate`'s loop does not depend on its rows.** Half of the claims took the same 0.1 s an iteration. That is the fixed cost of a version on the slowest worker: 17 stages, 56,000 packets over the fleet, and 2.8 million rows for ranking.
   Faster programs and shared rows cannot reach that. It needs a bound from the last version's ranking, so that workers send almost no rows, and no exchange for stages that are empty. Three of its seven exchanges have none.
2. **`logistic` goes at its slowest machine's pace:** half of the machines end after 224 ms, 90% after 316 and the last after 561, which was one machine in 88% of the iterations. Rows moved only at version 44, after which an iteration took about 340 ms.
   Shared rows gave 185 ms on fleet I once their copies were made, but making them cost more than a run of 80 iterations gains.
3. **`rings` sends a seventh of the bytes, and begins slower.** Its busiest worker takes 1.8 s and the mean one 0.75, much as on fleet I, and cores are idle for 53%. Combining by machine adds a stage that the slowest machine must do by itself, and two machines that lost 23 and 37% were last in every iteration.
   That is the likely cause, and was not isolated. In this table each day has its own policies and providers, so shards by ranges of the keys would need almost no exchange, where hashes need all of it.
4. **The load waits for a store** that has the same slow machines. This fleet cannot say what a real one would give.

We did not go on to 1,000 workers. At 400 the fixed cost of a version already decides, and more workers add to it.

## At the end of the round

Since then a lane sends [only its share of a ranking](top-k-by-shares.md), empty exchanges send nothing, and rows move for speed only if that surely pays. Fleet L was like I, with commit b7da5495. Its hosts took 6 to 17%, and up to half from several machines.
The limits are I's, and were not measured again. b5b3acb8 ran first and then the new build, **once and not in turns,** as the day needed the rest of the time. The digests were equal, and the hosts took as much from both. [Each figure is one run](../bench/results/fifty-machines/fleet-l.jsonl).

| | limit | b5b3acb8 | new | against the old | aim |
| --- | --- | --- | --- | --- | --- |
| cold `calibrate`, s | 17.3 | 66.4 | **57.5** | 0.87 | |
| warm | 0.3 | 18.3, 18.0 | **11.7, 13.1** | 0.69 | 0.55 |
| an iteration of `logistic`, ms | 78 | 568 | **431** | 0.76 | 0.55 |

| phase | limit | half of the machines had finished | 90% | the last | up to the 90%, of all cores' time | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| submitting | | 1.2 s | | 2.5 s, the worst of 4 | | the first reads the Delta log |
| cold: reading and joining | 17 s | 44.2 s | 46.2 s | 47.2 s | computing 9%, kernel 8%, sending 8%, the store 18%, disk 0%, hosts 17%, **waiting for the store 39%** | They waited for others: they had the usual work, and were idle for up to half of the time. |
| cold: the loop and the last row | 0.3 s | | | 57.5 s | computing 25%, kernel 9%, sending 5%, disk 1%, hosts 9%, **waiting 51%** | |
| a warm iteration, from its `Open` | 3 ms | 718 ms | 740 ms | 782 ms | at work on it 3%, **waiting for an earlier stage or a thread 93%** | Slower machines. Three that lost 36 to 49% to their hosts were last in two thirds of the iterations. |
| an iteration of `logistic` | 78 ms | 169 ms | 258 ms | 424 ms | at work 55%, **waiting for the others 42%** | One machine that lost 40% was last in 72% of them. |

**The mean worker's version fell from 48 ms on fleet J to 20, and the busiest one's only from 169 to 126.** That gap of six times is what stands in the way: an iteration takes 100 ms, which is a starved worker's time and no longer the work's.
Only work that moves within a version can hide a machine that is slow for seconds. [That is built for full passes](sharing-within-a-version.md), where it has not paid yet, and not for rows in doubt. The cold run is 3.3 times its limit, and still the store's.
