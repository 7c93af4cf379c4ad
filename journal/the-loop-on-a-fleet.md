# The waiting and the fixed costs of a version

## The problem

Warm `calibrate` on 400 workers took 46 ms a version, of which the mean worker needed 17. On 1,000 workers of the same cores it took 3.3 times as long. [The limit](where-the-time-goes.md) is 4 ms.
We had put that down to the back edge: the new state was ready 124 ms after its version opened, and the ranking's stages share a thread with those that feed Loop End.

**That was the smaller part.** The fleet's records have each worker's time in each version, and they show three other causes. Times are in ms.

| | the median worker | what held the loop up | which workers |
| --- | --- | --- | --- |
| 400 workers, versions 66 to 85 of a cold run, at 38 a version | 13 | 31 to 69 in every version | mostly the same two dozen, at neighbouring ranks |
| 1,000 workers, at 180 a version | 20 | up to 149, in the mean of all versions | likewise |
| 400 workers, over a dozen of the first 79 versions of a warm run | 14 | a pass over the rows in doubt, of 40 to 80 | a tenth of them, or half, or all |
| the same run | | an `Open` late by 50 to 260, in most versions from the 13th on | whole machines, and the rows behind their hubs |

- **The first two are relays.** In four of the grid's 20 columns the median worker took 20 to 22 ms, and in the others 13 to 15. On 1,000 workers three columns took 44 to 59, and the others 25 to 30.
  The ranking's exchange had 15 KB from each of 400 workers, and so took two columns. By arithmetic a first relay cut 9,000 rows apart, and dropped none.
  A second one got 5,600 for each region that its receivers owned, and some had five regions. Three versions in flight hide a worker that is slow once, but not one that is slow every time.
- **Passes fell in different versions,** as workers chose different boxes. A fixed order of preference now makes them agree.
- **Machines stalled while they wrote cache files.** In the cold run's loop, 7 versions of about 60 had an `Open` that was late by over 40 ms.

## What changed

- **The columns of a wide way take turns,** version by version. A way of one column stays, as it has little to do, and its stage's edges share its packets.
- **Each relay applies the top-k before it cuts a bundle apart.** Only the last had, and after the cut. By arithmetic a second relay of 400 workers now gets 2,200 rows of a region, for 5,600.
- **Small broadcasts are joined,** even if they have fixed columns. Such frames can be decoded only by their receiver, so on 1,000 workers each got 1,000 batches of four rows in every version.
- **Convoys.** The workers of a row that share a machine give their closings, offers and checkpoints to one of them, which sends all in one write. What a relay or a hub has for a machine goes to one of its workers likewise.
  By arithmetic a version of `calibrate` on 400 workers then has 2,700 messages between machines, and not 5,500.
- **No stage that reads an input waits for the newest state** (`overlap-versions`). With 10,000 claims the whole loop had become one stage on the coordinator, so three versions in flight ran one after another. That was why a tiny iteration was slower than in 0.1.0.

`calibrate` on 120 million claims and 100 workers of one host, as 25 machines, with the fleet's plan. These are TCP segments in a warm run of 60 versions. Each figure is one run of one build with switches, and all had one digest.

| | between machines | within |
| --- | --- | --- |
| none of these | 232,000 | 60,000 |
| convoys | 183,000 | 136,000 |
| and the top-k at each relay | 192,000 | 140,000 |
| and turns | 209,000 | 139,000 |

So convoys save a fifth with four workers to a machine, and turns give half of that back: a worker uses more links, and each is acknowledged four times a second.
**The times of these runs say nothing.** The host had over five busy threads for each core, and the same build took from 10 to 20 s. So no change's own gain in time is known, and only a fleet can show the relays'.

An iteration of `calibrate` on 10,000 claims with three in flight, in ms, from warm runs of 2,000 in turns. The host was as busy, and the last three turns met the worst of that.

| | 0.1.0 | before | with `overlap-versions` |
| --- | --- | --- | --- |
| two turns | 1.6; 1.3 | 2.5; 2.8 | 1.8; 1.6 |
| three later ones | not run | 3.9; 4.9; 4.7 | 2.4; 3.1; 5.4 |
| processor time of all workers, in the first two | 3.4; 2.8 | 3.0; 3.5 | 2.6; 2.5 |

So most of the loss is back, but not all: 0.1.0 shared those rows between two workers.

## On a fleet

Commit 3747defe ran against 0.2.0 on 24 machines, with 192 workers and 4.8 billion claims. It has that day's changes to operators too. Each figure is one run, and the digests were equal.

| warm `calibrate` | 0.2.0 | new |
| --- | --- | --- |
| seconds | 6.07 | 5.59; 5.87 |
| packets between machines | 676,000 | 550,000; 560,000 |

**The aim was 0.4 of the time, and it is missed by far: 0.92 to 0.97.** No column stands out any more: in each of the 14 the median worker took 12 to 14 ms. The last `Open` was mostly late by 15 to 50 ms.
But the hosts took 32 to 53% from three machines, and one of those was last in 93% of the versions. The busiest worker of a version took 63 ms and the mean one 14, and cores were idle for 57% of the time. No fleet has run 1,000 workers since.
No limit of the ledger was reached: each version opened at least 100 ms after the eleventh before it was complete, and saves were at most ten versions apart. The state's round took 153 ms, for three versions.

## Plans that were left at once

- **`calibrate` on 1,000 workers** was planned again after version 3, at 70% of its price. With the fleet's counts a test gives the same plan and the same 70%. One provider has 22% of the ranking's candidates, so one lane sent the coordinator 48 KB, which is more than a quiet channel may.
  That was priced as a packet from each of the 1,000 workers, or 100 ms a version. Now counted rows pay for no more direct channels than they can fill, the other plan is priced at 95%, and the run keeps its first. A first plan's prices are unchanged.
- **Partial groups that wait in a table had no row counter,** and were guessed at five times their number. That alone changed the price by 1%, but it had chosen an exchange by machine.
- **`bayes` on 5 million claims and 14 workers** was planned again at 80%. The gain had to exceed a new epoch's price, or a quarter of what can be avoided, whichever was more. Now it must exceed both together, and the epoch's price includes twice the versions in flight. It keeps its plan, as it would gain 80 ms for an epoch of 97.

## What did not help

**Letting the stages that feed Loop End go first** (`the-loop-on-a-fleet-feeding-first.patch`). The others are ranked as if they were `LEAD` versions later. On six workers with a core each and a grid, two runs each of 100 versions kept so many threads busy on average:
3.8 and 4.2 with the oldest version first, 4.4 and 4.0 with a lead of three, and 4.2 and 4.3 with one of twenty. That is within the noise.
On the fleet the ranking's stages have a quarter of a worker's time, so they can have cost the state's round about 10 ms of 124. And their own chain took 337 ms, with eleven versions allowed to be unfinished, so it would have set the pace at 31 ms even before it was made to wait. A lead also keeps more versions' tables in memory.

**A longer slice for compute threads,** so that Linux lets a waking thread in at once. In a small program with six busy threads on six cores, a chain of six wake-ups had the same median and no clearly shorter tail.

## What stands in the way

- **A version goes at the pace of a worker whose host has just taken its core,** as above. Only [work that moves within a version](sharing-within-a-version.md) can hide that, and it is not built for rows in doubt.
- **The thread for tasks takes 5 to 6 ms of each worker's version,** on the fleet and on one host alike, and has no hot spot. The kernel has a quarter of that, Tokio and futures a seventh, and no function of ours over 3%. A worker has a dozen stages and as many tables in each version, and its threads fall asleep over twenty times.
- **The second hop of a narrow way** still costs 380 messages for each column, and is now most of what crosses the network.
- **A version's chain has four exchanges after the state's,** each of which waits for the slowest of 400 workers. At 300 ms it allows no pace under 27 ms. More unfinished versions would leave quiet channels less room.
- **The coordinator has a full share of the rows,** and 5.5 ms of its own stages in each version.
- Submitting and preparing from the cache take 0.5 s, and were not worked on.
