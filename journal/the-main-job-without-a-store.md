# The main job without a store

## The questions

One host has neither 400 workers' peers nor their network. So these take a fleet, with synthetic claims, as the store is not in question:

1. **Before choosing what to change:** a third of the load is the kernel's time. How much of that is fresh pages, and how much sockets? Where do the loops spend theirs? This takes profiles on 50 machines of 8 cores, for a few minutes.
2. **After the first changes:** do they hold on a real network, and does a day with the new rules of the queue end? That takes half as many machines.
3. **At the end:** what is each job's share of 3edf4c75's time at full size, in turns on one fleet, and how does the day go?
4. **After two rules were taken back:** is the day at least as good as that of 3edf4c75? That takes its first minutes, at full size.

The method is that of [where the time goes](where-the-time-goes.md#the-method), and the limits are an independent check's: what making the rows takes, with a free join, and C on like machines for the loops, without any exchange.

## Before

Fleet M had 400 workers of one thread and 3 GiB, 10 billion claims, no AVX-512, round trips of 2 ms, and commit ac7bf6f1, which is as fast as 3edf4c75. Its hosts took 1 to 6%. [Each figure is one run](../bench/results/fifty-machines/fleet-m.jsonl).

| | took | limit | half of the machines; 90%; the last | up to the 90%, of all cores' time | why the last were last |
| --- | --- | --- | --- | --- | --- |
| cold `calibrate`, in all | 25.3 s | 5 s | | | |
| its submission | 0.2 s | | | | |
| its load | 17.9 s | 4.6 s | 16.9; 17.5; 17.9 s | computing 36%, **kernel 33%**, sending 12%, hosts 6%, waiting 13% | No tail: all were busy. |
| its loop | 7.0 s | 0.4 s | an iteration: 404; 410; 426 ms | computing 37%, kernel 8%, sending 6%, **waiting 45%** | The mean worker is busy for 30 ms, and the busiest for 78. 17 machines took turns. |
| warm `calibrate`, at once after that | 8.5 s | 0.4 s | 701; 726; 812 ms | computing 25%, kernel 7%, sending 6%, disk 5%, **waiting 53%** | 19 ms against 74. The last ones were writing their caches, and their hosts took up to 37%. |
| an iteration of `logistic` | 296 ms | 98 ms | 276; 278; 295 ms | computing 52%, kernel 4%, sending 3%, **waiting 38%** | 165 ms against 260. 18 machines took turns. |
| an iteration of `rings`, in its first 12 | 2.38 s | 0.06 s | 4.73; 4.77; 4.88 s, with two open | computing 39%, kernel 17%, sending 7%, waiting 34% | 1.04 s against 1.85. Two machines were last in two thirds. |
| cold `calibrate` as 1,000 workers: its load | 34.2 s of 56.7 | 4.6 s | 31.7; 33.4; 34.2 s | computing 34%, kernel 30%, sending 13%, waiting 17% | No tail. It was planned again after version 3. |

Two machines were profiled by `perf`. These are shares of all cores of one:

- **The kernel's third of the load is fresh pages, and not sockets.** Zeroing pages takes 23%, though they are huge ones, and sockets 9%. The hypervisor backs a page at its first touch, and takes back what the guest frees.
  A fresh gigabyte costs about 3 core-seconds. So on such machines each byte of peak memory is time.
- **The writer of the cache's files takes 16 to 23% beside a loop,** two thirds of it for fresh pages of the page cache. Nobody had suspected it, as it has the lowest priority. It begins 30 s into a run, and between two runs.
- In the warm loop, the thread for messages takes 8% where computing takes 26%. On 1,000 workers it takes 11% against 14%.
- In `rings`, gathers take 13% and scatters 9%, of 29% for all computing. Memory that each version frees and takes again costs 5%.

**The cache's writer now drops each page that it has written.** On one host whose memory was already backed, writing 2 GB took 1.2 to 1.9 s of processor time before, and 1.2 to 1.7 s after, so only a fleet can show the gain.
`O_DIRECT` took 0.4 to 0.5 s there. It needs aligned buffers, a padded tail and a second way for file systems that refuse it, and was left. The cost is that a worker which restarts reads its cache from the device.

## After the first changes

Fleet N had 192 workers, 4.8 billion claims and AVX-512. Three of its 24 machines lost 32 to 53% to their hosts. [Each figure is one run](../bench/results/twenty-four-machines-n.jsonl), and the old build ran first. The digests were equal.

| | 3edf4c75 | 3747defe | share |
| --- | --- | --- | --- |
| `calibrate`: cold; warm | 25.0; 6.1 s | 18.0; 5.6 and 5.9 s | 0.72; 0.94 |
| an iteration of `logistic`; of `rings` | 287 ms; 2.12 s | 203 ms; 1.20 s | 0.71; 0.57 |

## After

Fleet O was like M, but with AVX-512. Its hosts took 1 to 4%. The builds ran new, old, new, each on empty disks, and the old one had also run before, for the day's times alone. Wherever two runs had the same rows, they had one digest.
[These are all the runs](../bench/results/fifty-machines/fleet-o.jsonl); there are fewer than three of each, for want of fleet time. The new build is 86766bfe. **Every aim is missed.**

| | 3edf4c75 | new | share | aim |
| --- | --- | --- | --- | --- |
| cold `calibrate` | 20.5 s; 23.8 in the day's times alone | 17.0 and 17.6 s | **0.84**; 0.73 | 0.45 |
| warm `calibrate` | 5.2 and 5.0 s; 5.6 | 4.8, 4.6 and 4.7 s | **0.93** | 0.4 |
| an iteration of `logistic`, in its first 25 | 263 ms | 265 ms | **1.0** | 0.7 |
| an iteration of `rings`, in its first 8 | 2.94 s | 2.80 s | **0.95** | 0.5 |
| as 1,000 workers: cold | 52.8 s, in two epochs | 36.4 s, in one | **2.1 times** that of 400 | 1.3 times |
| warm | not timed | 15.7 s | **3.3 times** | 1.3 times |

Nothing was timed with a store.

| the new build | took | limit | half of the machines; 90%; the last | up to the 90%, of all cores' time | why the last were last |
| --- | --- | --- | --- | --- | --- |
| cold `calibrate`, in all | 17.0 s | 5 s | | | |
| its submission | 0.2 s | | | | |
| its load | 11.6 s | 4.6 s | 10.8; 11.2; 11.6 s | computing 42%, kernel 20%, sending 12%, hosts 4%, waiting 23% | Slower machines: the last two did 0.6 of the usual work, and were busier than most. |
| its loop | 5.2 s | 0.4 s | an iteration: 297; 303; 314 ms | computing 44%, kernel 9%, sending 7%, **waiting 37%** | The mean worker is busy for 28 ms, and the busiest for 65. Two slower machines were last in half. |
| warm `calibrate` | 4.6 s | 0.4 s | 257; 262; 274 ms | computing 35%, kernel 6%, sending 8%, disk 2%, **waiting 46%** | 15 ms against 48. The same two were last in two thirds. |
| an iteration of `logistic` | 265 ms | 98 ms | 250; 252; 261 ms | computing 45%, kernel 4%, sending 3%, disk 4%, **waiting 43%** | 127 ms against 235. One machine was last in three quarters. |
| an iteration of `rings` | 2.80 s | 0.06 s | 5.83; 5.91; 5.98 s, with two open | computing 31%, kernel 10%, sending 6%, **waiting 48%** | 0.85 s against 2.20. Two machines were last in all. |

The changes and their own gains are in the entries on [the load](the-load-at-its-limit.md), [the loop](the-loop-on-a-fleet.md), [rows in doubt](less-for-each-worker.md) and [large look-ups](large-look-ups.md).
The cache writer's own gain was not measured. A cold run sends 4.6 million packets, where it sent 8.1.

## The days

`bench/day --data synthetic: --rings-iterations 20`, with all its faults and queries. **No answer was wrong, and no day met an aim.** None was played to its end.

On fleet O both builds were held against the times alone and the digests of 3edf4c75. The default thinking offered 84 to 91% of the fleet, and not 70%, which we saw too late. So these days are harder than the target.
The [old one](../bench/results/fifty-machines/day-o-3edf4c75.jsonl) was stopped after 225 s, and the [new one](../bench/results/fifty-machines/day-o-86766bfe.jsonl) after 420.

| of the runs that began in the first 100 s, against the time alone | 3edf4c75 | 86766bfe | b526951d, on fleet P | aim |
| --- | --- | --- | --- | --- |
| small: the median; the slowest 1% | 2.0; 9.2 | 3.6; 16.8 | **1.6; 9.0** | 3 |
| medium | 3.8; 11.9 | 8.5; not ended | **3.1; 10.4** | 3 |
| runs over all claims that had ended when the day was stopped | 0 of 5 | 0 of 9 | **0 of 3** | all |

**The new day collapsed,** as [two new rules](a-share-that-is-saved-up.md#on-a-fleet) let 56 wide runs go at once. Both have been taken back in b526951d.
[That build's day](../bench/results/fifty-machines/day-p.jsonl) was stopped after 168 s, on a like fleet, and is held against fleet O's times alone. It is level with 3edf4c75, or a little better. 7 of its 534 runs began a second epoch, and 174 of the old day's 719.
`rings` had saved 7 of its 20 versions when it gave way to `calibrate`. The old build's had saved 4 after 225 s.

[A day on fleet N](../bench/results/twenty-four-machines-n-day.jsonl) had 3747defe, with the same two rules, 480 runs and 44% offered. Small runs took 3.1 times their time alone in the median, and 44 at the 99th percentile; medium ones 4.1 and 35.
`rings` ended within 3.6 times. The other four giants had not ended after 346 s: two ran side by side, and two waited for their memory.

**Why etcd lost its quorum.** That day's worst 1% of small runs nearly all began within 20 s, in which submitting took up to 18 s. One member's machine was dead. The two others kept losing and finding their quorum,
and the workers beside one of them reported that their disk did not answer. So a member that shares a disk with workers stalls with it, and with one member down that stops the catalog. One machine wrote 75 GB in 13 minutes.
That is one observation, and the stall's own cause is not known. On fleet O, 17 writes to the catalog failed in the new day, and none in the shorter old one.

## What stands in the way

1. **Every version waits for the slowest machine, and that is 2 to 3 times the mean.** The changes took a fifth off the threads' time in the loop of `rings` (4,854 to 3,847 s), and a twentieth off an iteration. In `logistic` the mean worker needs 127 ms, and an iteration takes 265.
   On fleet N, whose last machines in these two jobs were nearer to the others, the same changes gave 0.71 and 0.57. Less work for each worker cannot reach the aims. Rows must follow the machines' speeds, from the load on or [within a version](sharing-within-a-version.md).
2. **Warm `calibrate` is mostly not rows:** 15 ms of work in a version that takes 41, and 5 to 6 ms for [the thread for messages](the-loop-on-a-fleet.md#what-stands-in-the-way), without a hot spot.
3. **The load** is still a fifth kernel time and a quarter waiting. With its loop of 5 s, a cold run would only just meet its aim with a load at the limit.
4. **1,000 workers** send 8.7 million packets in a warm run, and 400 send 1.2. That is seven times as many for 2.5 times the workers.
5. **The day's tail** is not understood. With workers idle for half of the time, the slowest small runs take nine times their time alone. Giants wait for each other's memory, and `rings` learns its keys again in each epoch.
