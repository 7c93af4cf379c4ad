# What slow machines get

## The problem

On 50 machines, about five are up to three times as slow as the others. [The policy](standbys.md#a-machine-that-stays-slow) was wrong in three ways.
`logistic` moved rows only at version 44 of 80. Short loops moved them at a loss, and `rings` had four epochs in 47 versions. And an independent check stopped one machine of eight for 98% of the time, and it was never left out.

**The limit** is the mean worker's time: 180 ms for `logistic`, where the busiest took 370 to 900.

The gains here are plays on the fleets' records, which have each worker's busy time in each version. They take time to be in proportion to rows, so they overstate `calibrate`'s gains. **No fleet has timed the changes.**

## Before the loop

Rows that are not prepared yet cost nothing to move. This is how much less busy the busiest worker would have been, in percent, with shares by what was known at the start.

| run | by the speeds in the run before | by what the hosts took in the run before |
| --- | --- | --- |
| `logistic` | 31 | 24 |
| `calibrate`, twice | 34; 34 | 13; 18 |
| `rings` | 9 | 19 |
| on 50 workers of 8 threads: `calibrate`; `logistic` | 8; -2 | -2; 1 |
| `calibrate`, over two minutes after the last record | -1 | 0; -2 |

So measured speeds are the better guide, and they soon go stale. A coordinator now tells its workers who has been slow on average, when it asks how busy they are. Any of them may coordinate the next run, and remembers that for a minute.
Only a loop whose rows are mostly in splits tells, as a shard with a hot key made its worker seem seven times as slow.
A loop of 30 iterations or more, in a grid, deals its splits by those speeds, unless some of its rows are prepared already. At most an eighth of the workers get fewer.

| option | why not |
| --- | --- |
| The same for rows that are prepared | They would be read again, and their workers lose their boxes: about 3 s of a warm `calibrate`'s 12. So a warm run gains only what its cold one has left it. |
| The same for shards | The next run would not find them, and one lost shard makes all scan again. |
| Probe the machines | A host takes little from a machine that is idle. |

The first run on a fleet knows nothing, and a machine that was left out is told of only if it had been measured for 2 s.

## In the loop

A move was priced at the epoch's start, one iteration, the median worker's one-off work, and one worker's copy at 500 MB/s.

We first played the policy on 30 records. It moved in 10 of 22 runs of `calibrate`, and 7 of those moves lost 0.8 to 4.3 s. With the versions under way in the price, none was left.
Asking for a gain of 10% and not 20 then moved `logistic` at version 14 and not 32, for 9.7 s. So we lowered that bound.

**That was wrong, and is undone.** The play had believed the price of the copy. Then five runs alone on another fleet of 400 workers showed it:

| | workers that gave rows away | the standby took, in s | priced at |
| --- | --- | --- | --- |
| `calibrate`, twice | 136; 135 | 20; over 17, and the epoch was lost | under 1 |
| `logistic`, three times | 88; 80; 112 | 12; 25; 19 | under 1 |
| `rings`, which left machines out, twice | 32; 112 | 13; 8 | under 1 |

Up to a third of the fleet gave rows away, though three machines were far slower than the rest. Their takers read them from a store whose slowest servers are those same machines, and `logistic` went at about half of its pace meanwhile.
`rings` also took its machines back after a minute, and left them out again. Each switch cost it about 20 s.

So from 48 workers on:

- **A move is small.** Only workers at 60% or less give rows away, an eighth of all at most, and only until they are 1.25 times as busy as the median. No other split changes hands, and none goes back.
- **The copy is priced by machine,** at the giver's own speed. For a machine at a third that is 12 or 13 s, as the table has it.
- **The versions under way** must end and begin again, and `calibrate` has up to eleven. One-off work is priced by the clock, as it holds the loop up like other work.
- **The gain** is played over the versions in flight together, as the others make up for a worker that is slow in one. A loop with `until` counts on as many iterations as it has done, and at least 16.

A move must repay twice its price, so a wide loop now needs about a minute ahead of it. **None of the full-size runs would move, and the aim of moving early is given up.** The first `logistic` of a fleet stays at its slowest machine's pace;
in the warm one above, that was about 0.8 s an iteration, against 0.48 after its move. Smaller groups keep the old price. The simulator's short runs hardly moved with the new one, and no measurement speaks against the old one there.

## A machine that is held still

Three things kept it in. Speeds were measured only with three shards a worker. They go by a job's time on its thread, and a short job fits in a waking moment. And once its share was small, leaving it out promised no less work.

A worker already knows how often its timers fire late. It now reports that with its effort, and one that is awake for under a quarter of the median's time is left out whatever its rows. That takes about 5 s to show.
On 48 workers of one host, two that were stopped for 90% of the time gave rows away, no other did, and the digest was the same.
It still needs eight machines to leave one out, and the coordinator's own stays.
