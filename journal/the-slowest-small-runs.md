# The slowest small runs, and giants that wait

**Problem.** The slowest 1% of small and medium runs should take at most three times their time alone, and a giant six. On one host the day gave 9.0 for small runs.

## Where their time went

    bench/day here --claims 4m --days 100 --without-notes --machines 6 --workers 1 --memory 1GiB --analysts 8 --think 5 --runs 150 \
      --death-every 30 --rack-dies-at 0 --upgrade-at 30 --upgrade-takes 30

Once, on four cores of a busy host: 5.3 for small runs, 15.5 for medium ones, 4.7 for giants. **No late run had lost an epoch, and most were late before they began.**

| the nine slowest | times their time alone | where | cause |
| --- | --- | --- | --- |
| a medium run; a giant | 15.5; 4.7 | 5.2 s to submit; 6.3 s to load | Probably one read that sat out its stall of 5 s. It was not caught in the act. |
| five small runs | 3.6 to 5.8 | 1.1 to 1.5 s in one write of the catalog | They came just as a catalog machine was killed. An election takes that long. |
| two small runs | 5.3; 4.6 | 0.7 and 1.3 s to submit | Not found. One came during the upgrade, and one while the giant loaded. |

So **running a late run a second time would have saved none of these**, and it was not built. A run that has no record yet cannot be repeated elsewhere, and one that waits for the catalog would wait there too.
To send a late *submission* to a second worker would be safe, but under overload every submission is late, and a slow one may be reading gigabytes.

| change | why | what it gains alone |
| --- | --- | --- |
| Half of a worker's second requests to S3 are kept for reads that have waited three times over. | Only answers earn them. Once slightly late answers had used all up, a real stall at the end of a load got none. | Shown by a unit test only. The next day had no such run, even without the change. |
| A catalog leader that gets SIGTERM hands the lead over. | Every rolling upgrade held at least one election. | Not timed. A killed leader still costs its 1.1 to 1.5 s. |
| The scheduler [sees a machine that is held still](replacing-machines.md#naming-the-slow-machine). | Its probe was blind to that. | With one machine of four stopped half of the time, 0 of 40 small runs went there, against 14. |
| Slowness does not count for the preparing that a warm run is spared. | Or it would now leave its tables for a machine at half speed, and be later still. | A unit test: it stays at 2.5 times, and leaves at 4. |

A shorter timeout for elections was rejected. etcd's followers refuse to vote within it, so nothing else is faster, but half of it would gain only 0.65 s, and leaders on starved hosts would be unseated.

## On 400 workers

A day of 271 s at 213682da, which has the pulse but none of the other changes, gave small runs 3.3 at the median and 12.6 at the 99th percentile. Workers were 37% busy. Eight of the twelve slowest came between 22 and 46 s, while a giant loaded and a machine died.
At the median a run took 0.8 s to be accepted and 0.5 s more to begin. Confirming one record took 0.15 s of that, probably in the network's queues. **Neither is mended.**

| its machine had run | runs | its epoch, against its whole time alone: median | 90th percentile |
| --- | --- | --- | --- |
| the same job | 281 | 1.6 | 3.6 |
| another over the same day | 177 | 2.1 | 6.0 |
| none over that day | 165 | 2.5 | 7.2 |

There were only nine days, so each was read by 18 machines. One other small run on the machine cost nothing, and two or more cost 0.4.
The scheduler charged a warm run for holding up each longer run by its whole time, including the preparing that it is spared. So as medium runs came and went, they drove it from one cold machine to the next.

The same arrivals and durations were replayed through the scheduler alone, without deaths or slow machines:

| a brief run is charged | same job | same day | cold | beside two or more |
| --- | --- | --- | --- | --- |
| its whole time | 348 | 192 | 101 | 41 |
| only what it really takes | 538 | 45 | 58 | 102, and a burst piles up |
| **that, but only against longer runs** | 537 | 46 | 58 | 53 |

By the first table that gains about a tenth of an epoch at the median, and nearly halves the cold runs. **No fleet has shown it, and it will not reach 3.**
Narrower placements for medium runs under load were not tried: tables are shared only at one width, so they would have been read again from a store that was already the limit.

## Giants wait for memory that nobody uses

A run was guessed to need 48 bytes a row, for as long as it ran. On 400 workers and 10 billion claims that is 1.2 to 1.3 GB of each worker's 2.3, so no two different giants ran together.
Their prepared tables really took 0.8 GB for `logistic`, and 0.16 for `rings`, which is the longest. Meanwhile the cores were idle for 55 to 65% of a loop, so a second giant would have cost the first little.

Now a coordinator measures what its own worker holds once the loop has moved for a while, and adds a quarter. The scheduler takes that if it is less than the guess, and also for the next run with the same tables, data and width.
A stream is not measured, as its next batch may have any size. A worker that proves too full spills, as before.

| option | verdict |
| --- | --- |
| Guess from the plan's columns | Not built. Filters, narrow types and indexes each make it wrong by two times. It would help the first run of a kind, which still waits by the guess. |
| Let a shorter giant push a longer one out sooner | The work that is left is measured in busy time, which was a quarter of the loop's time for `rings`. It would push out the wrong one. |
| **Measure** | By arithmetic, `rings` now fits beside either of the others once those have run, and `logistic` and `calibrate` only just. **No fleet has shown it.** |

## Played again on one host

Each was played once on four cores, while others loaded the host unevenly: a long run's time alone moved from 12 to 18 s within one play. 8f8b8996 lacks the change of placement.

| 99th percentile | small | medium | giant or long |
| --- | --- | --- | --- |
| the day above, at e6de902e | 5.3 | 15.5 | 4.7 |
| at 8f8b8996, on a host twice as busy | **11.5** | 4.5 | 2.7 |
| [the 235 mixed runs](one-queue.md#on-real-processes), at e6de902e | 5.4 | 2.4 | 2.3 |
| at 8f8b8996 | **7.3** | **4.1** | **4.3** |
| the same with `BATON_SHARING=never` | **5.7** | **3.5** | **3.4** |

**The aims of 3 and 2 are missed, and most of these figures got worse.** Noise and harm have not been told apart; that needs turns on ten quiet cores. With ten workers on four cores the kernel shares out the time, where Baton believes that it does.
Three of the day's four slowest small runs came just as a machine was killed. The slowest, at 17, came in three seconds in which every run was slow, for a cause that was not found.

To tell them apart, b5b3acb8 and 5dbb115f then played those runs in turns, with six workers on six cores, 2.4 million claims and no kill. The worst 99th percentile was 4.2, 5.4 and 8.7 for the old build, and 7.4, 4.2 and 6.3 for the new.
So the old one is as far from its 2.2 on this host, and **no harm shows, though a small one would not.** Compilers shared those cores: Linux divides them by session, whatever a process's niceness.
