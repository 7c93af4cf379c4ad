# Wide runs under load

**Problem.** On [the day on 400 workers](where-the-time-goes.md#the-day-on-that-fleet) a run over 200 million claims took 4.7 times its time alone at the median, with about 15 open at once.
On a slower fleet the day collapsed: about 45 ran at once, each on 110 workers, 46 of 100 ended, and those took 7.9 times their time alone. Yet machines had only 4.3 of their 8 cores busy.

## Where their time goes

Alone on that slower fleet, warm, once each:

| on 110 workers | the loop takes, s | the median worker is busy | the busiest |
| --- | --- | --- | --- |
| `logistic` | 3.9 | 0.9 | 1.8 |
| `rulebook` | 3.6 | 1.7 | 2.8 |
| `bayes` | 4.6 | 0.8 | 1.7 |
| `calibrate` | 8.2 | 1.4 | 3.9 |
| `velocity` | 12.3 | 0.7 | 10.0 |

So such a run mostly waits: for round trips, and for the slowest of its 14 machines. The limit for the fleet is the median worker's time, which would allow two to four runs a second, where 0.4 came.
Three rules made that worse under load.

- The fleet has only 3.6 placements of 110, and a death touches a quarter of all such runs.
- Each set of data cut the fleet in an order of its own. So a run over one set touched every placement of the others.
- Only memory limited their number. Each took 103 MiB of a worker, and all shared the threads, the network and the store.

## The changes

| change | why |
| --- | --- |
| **Placements of 16 workers or more are cut in the same places for all data.** | Two runs then have the same workers or none in common. |
| **In a crowd a run gets about half its width:** 48 workers for 110. | Its rows then take 2 to 4 s, which is no more than it waits now, and it has six machines. A half, a quarter or an eighth of the fleet, so that 100, 110 and 115 all become the same. |
| **Such runs together get 1.5 times the fleet, and the rest queue,** shortest first. After a turn analysts go in order. | A run in the queue costs nothing, and loses no epoch. |
| A wide placement counts as warm for the part of an earlier one that it has. | It was warm only if it was the very same. Alone on a calm fleet, a repeated `logistic` had fetched its 5 GB again. |

A fleet is crowded once three such runs want three quarters of it, and for a minute after, since tables are shared only at one width. A run that is alone, has `--workers`, or would take
over an eighth of a worker's memory is never narrowed. One that is still going after two minutes was misjudged: it is no longer counted, and may grow again.

The first day's arrivals were replayed through the scheduler alone, without deaths or slow machines, and before the queue was added. Both rows have the common cuts.

| medium runs last | | other medium runs that one meets | those that find their tables; only columns; nothing | small runs on a machine without a medium one |
| --- | --- | --- | --- | --- |
| as long as they did | 110 wide | 3.9 | 59; 34; 19 | 3% |
| | narrowed | 1.0 | 49; 31; 32 | 22% |
| a third as long | 110 wide | 1.5 | 61; 32; 19 | 36% |
| | narrowed | 0.4 | 54; 33; 25 | 63% |

**The price** is a third to two thirds more cold runs, as there are more placements. **No fleet had shown any of this when it was written,** and 1.5 is a guess: eight runs leave the gaps of their loops empty,
and 45 are far too many. One host cannot tell, as its workers share a few cores.

| option | verdict |
| --- | --- |
| Narrower for everyone | Perhaps right, by the first table. But nobody has timed such a run on 48 workers, and a slower run alone would only flatter the day's ratios. |
| Put every width through the scheduler's cost | It knows nothing of round trips or of a version's fixed cost, so the widest would always win. |
| A quarter of the width | The run would count as large, and wait for giants' memory. |

## A giant that gets nowhere

On both days `rings` saved nothing, as each death threw its first version away, and four giants waited for memory that it had not filled. A run can yield only once it has saved, and was counted for 300 s.
So we let the next begin beside one that had lost an epoch, and still prepared after 90 s and four times its estimate. **On the fleet that only added readers to a store that was the limit,** and no giant finished loading. The rule is out, and [kept as a patch](widths-under-load-second-giant.patch).
To send it back to the queue would spare the store. But the scheduler cannot tell it from a giant that is about to finish loading, and their estimates differ by only a quarter. [The whole day](the-whole-day.md#after-the-mends) has what the narrower runs did.

## Queries

A query over one day was ranked like a run that fetches and prepares all its rows, at 4.5 s of work, and so behind most small runs. A brief one now counts a sixteenth. Queries that prepare no table all seemed to share their tables,
and could wait for each other whatever their data. And a query now asks the next scheduler after 0.2 s, as a small run does. All three were read in the code, and **none was timed.**
