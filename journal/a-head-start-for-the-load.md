# A head start for the load

## The problem

A cold `calibrate` read 208 GB in 50 s, [for a limit of 17](where-the-time-goes.md#at-full-size-again), with its cores idle for half of the time. We guessed that it had too few reads in flight.

**That was wrong.** The store runs on the same machines, and its servers' work differs by a factor of five. In that load the busiest server's machine had at most one of its eight cores idle from the 6th second to the 50th, and for the last 13 s it alone was sending.
Two other loads, one of them by b5b3acb8, look the same. A closed queue gathers at its slowest server, so a larger window would only make that queue longer. The 17 s were the median machine's download; the last one took 34.

What Baton can gain is the time before that server is busy. The joined inputs are read in the 2nd and 3rd second. Then all workers broadcast, index and tell each other what they hold, and the first claim is asked for at 4.5 s.

## What changed

A stage that reads from a bucket opens one split for each of its lanes while it waits for its tables. Splits of up to 16 MiB in all are opened at once. Larger ones wait until the worker has read the earlier inputs, or they would only move the gap.

On that fleet this asks for about 10 GB sooner, which is **1.4 s of the store's time, or 3%,** by arithmetic. No fleet has timed it.

On one host, 4 workers read a million claims from a store that answers after 0.5 s. These are the seconds before the loop, in three runs of each build, one build after the other, on a very busy host.

| | before | with a head start |
| --- | --- | --- |
| one join and a sum | 2.44, 2.25, 2.58 | 2.07, 1.68, 1.60 |
| `calibrate` | 2.29, 2.20, 2.20 | 2.43, 2.21, 2.32 |

Why `calibrate` gained nothing there was not looked into. At first small splits waited too, which cannot gain where every worker has a piece of the joined input.

| option | why not |
| --- | --- |
| Fetch whole splits ahead | It would fill all 3.5 s, with 60 MB on each worker that no run has claimed. |
| Read a late range from the store's other copy | S3 has no way to ask for one. A [second request](stalled-reads.md) may happen to get it. |

## What stands in the way

The busiest server. A store with machines of its own would say what Baton's own limit is.
