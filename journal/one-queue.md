# One queue for runs of all sizes

**Problem.** With 120 analysts on 400 workers, a run over 200 million claims took 63 s at the median, and 5 s alone. The scheduler knew two
sizes, judged by rows, and a worker had three slots for the larger. So a run of seconds waited behind giants, while workers were half
idle. Another threshold would only have moved that cliff.

## The order

`cargo run --release --example policies` plays 14 policies on a model: 400 workers, 120 analysts, and runs that go at the pace of their
slowest worker. It has no memory, caches or network. A cell is the 99th percentile of a run's time against its time alone, for small, medium
and giant runs.

| | an ordinary day | estimates up to ten times off | one analyst submits 200 runs | two runs never end |
| --- | --- | --- | --- | --- |
| two sizes, three slots (fc3fce1) | 1.2, 18, 4.1 | 1.3, 19, 4.3 | 1.5, 28, 5.4 | 1.6, 32, 6.4 |
| equal shares | 4.0, 5.4, 5.1 | 3.7, 5.6, 5.5 | 4.2, 5.6, 5.3 | 4.7, 7.3, 7.1 |
| first come | 38, 14, 2.6 | 33, 15, 2.6 | 60, 50, 7.5 | 288, 192, 25 |
| least served | 1.3, 2.1, 11 | 1.2, 2.3, 12 | 2.0, 56, 14 | 2.1, 4.9, 18 |
| earliest deadline | 12, 8.8, 4.4 | 5.0, 9.0, 8.1 | 69, 50, 7.6 | 20, 13, 5.0 |
| Fair Sojourn Protocol | 1.3, 2.0, 6.0 | 1.4, 2.6, 8.1 | 1.6, 10, 9.0 | 1.7, 3.1, 11 |
| the same, by work really done, with a fifth shared | 1.4, 2.3, 6.0 | 1.4, 2.4, 7.9 | 1.9, 3.8, 6.3 | 1.9, 3.3, 13 |
| least work left, with a fifth shared | 1.4, 2.0, 6.6 | 1.5, 2.8, 10 | 1.9, 8.3, 12 | 1.9, 2.9, 13 |
| least backlog | 1.2, 1.8, 6.4 | 1.2, 2.5, 11 | 1.4, 3.7, 12 | 1.6, 2.6, 14 |
| least backlog, with half shared | 1.7, 2.6, 6.4 | 1.8, 3.4, 8.3 | 2.2, 4.5, 6.7 | 2.3, 3.8, 10 |
| **least backlog, with a fifth shared** | 1.4, 2.0, 6.6 | 1.5, 2.8, 10 | 1.8, 3.6, 11 | 1.9, 2.9, 13 |

A run's backlog is the work that is left of it and of its analyst's shorter runs. The amended Fair Sojourn Protocol is as good, and kinder to
giants. But it needs an account of each run's past, which dies with the scheduler, while a backlog is made anew from what coordinators repeat each
second. The shared fifth costs small runs 0.2 to 0.4, and is there so that no run stands still. **Giants pay for all this:** their tail is 1.6 to 2.3 times what it was.

## On real processes

Ten one-thread workers and three etcd members had 16 cores of a quiet machine. Runs of a logistic regression arrived at random and asked for
70% of the workers' time: 200 small ones (0.1 s alone), 30 medium (0.9 s) and 5 long (12 s). The same arrivals were then played again, and the
scheduler was killed at the peak. Every run's digest was the same in both. The two seeds were new, and ran side by side, once each.

| 99th percentile against the time alone, for each seed | small | medium | long | all have ended after |
| --- | --- | --- | --- | --- |
| fc3fce1 | 3.5, 3.4 | 6.9, 8.2 | 4.2, 5.5 | 110, 125 s |
| one queue | 2.1, 2.6 | 2.4, 2.3 | 2.6, 2.7 | 90, 90 s |
| fc3fce1, with the kill | 3.6, 8.8 | 7.4, 6.3 | 4.2, 5.4 | 113, 123 s |
| one queue, with the kill | 1.9, 2.5 | 2.3, 3.6 | 2.6, 2.9 | 91, 90 s |

The aims were 4, and 6 with the kill. The second row also has checkpoints that grow rarer as an epoch ages, since they outrank every run; the two
were not timed apart. Arrivals are spaced by each build's own processor time, and fc3fce1's turn was the noisier. **No fleet was measured.**

[The current figures](measurements.md#sharing-a-fleet-and-fixed-costs) are from a later sitting, after mirrors had replaced witnesses, with the first seed and a third. There
all had ended after 85 and 96 s. One small run came just at the kill and took 1.3 s, which the 99th percentile of 200 leaves out.

## A machine's death

A machine's workers are neighbours by name. So they were the first to watch its coordinator, and the first in line to replace its scheduler, and each
was waited for in turn. Successors now come from other machines, and a worker whose neighbour is lost gets 0.3 s to answer. `bench/takeover.py` has 56
workers with seven machine labels, and takes the coordinator's eight. Once each, on one quiet host:

| a new epoch has saved after | fc3fce1 | now |
| --- | --- | --- |
| a kill | 0.94 s | 0.12 s |
| a freeze | 4.08 s | 1.95 s |

Of 40 small runs of 0.13 s that came meanwhile, none noticed the kill, and two took 0.5 s after the freeze. The run has a million claims,
so this leaves out the time to rebuild a large run's lost shards.

## A third seed

Did [the changes for giants](a-day-on-a-fleet.md#what-c-showed) harm the 235 mixed runs? They were played with a new seed on an idle machine, in three turns. All digests matched.

| commit | the worst 99th percentile | with the kill | runs a second |
| --- | --- | --- | --- |
| 415610e5, before | 3.75, 3.98, 3.57 | 4.2, 4.3, 4.1 | 3.09 to 3.31 |
| 3bfcf17e, after | 3.37, 3.85, **4.65** | 3.7, 4.2, 3.9 | 3.05 to 3.13 |

That figure is the slowest of five long runs, so three turns neither show harm nor rule it out. One turn missed the aim of 4, and this seed is worse than the first two for both commits.

## What we got wrong

- **Fixed placements forgot slow workers.** With 12 of 20 slow, nearly every cut of the fleet had one. The test for that had been replaced by an
  easier one. The fast workers are now also cut apart. Ordering the whole ring by speed would make every placement cold whenever one worker's speed changes.
- **The order held only for threads.** Room in memory was kept by arrival, so an independent check saw a run of 0.2 s wait 93 to 159 s, for the turns
  of four endless ones. A brief run now goes first, and waits 16 to 30 s there, for the rest of one turn. Keeping room by backlog alone would starve an analyst's long run behind their own short ones.

## The figures

| rule | figures |
| --- | --- |
| one machine for a brief run | A run of under 3 s, from 16 workers on four machines, if that machine has half its width. Measured speed also counts from 16 workers on. |
| room | A run must leave as much of a worker free as its analyst has there, up to an eighth. One that has once lacked memory beside others spills. Waiting runs get room one at a time. |
| a turn | 30 s, or 90 s for a run that is nearly done. A run of under 3 s need wait only ten times its own length, and goes first, unless room has been kept for another for 90 s. |
| room for answers | One analyst can fill two thirds of it, and one run a third. |
