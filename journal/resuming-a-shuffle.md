# Resuming a shuffle

A shuffle sends every row to the worker that owns its key's shard. Joins before the loop now mostly fetch their matches
instead, but a grouping or a window still has to shuffle its whole input. This entry explains how such a shuffle goes on
after a failure, rather than starting again.

**Problem.** A shard is complete only when the last sender has finished. So an epoch that ended during a shuffle left
nothing behind, and one cold run on 320 workers sent six times the bytes that one pass needs.

**Options.**

1. *Receivers keep the rows of each whole split.* Not built. With 8,000 splits and 5,120 shards there would be 41 million
   pieces of about 240 rows, where a sender today batches the rows of many splits.
2. *Senders keep their output, as Spark's map tasks do.* Not built. It is a second copy of the input on every sender, and all of
   it would cross the network again. The [cached columns](keeping-work.md) already let a sender make any part of it again.
3. *Operators keep their state from one epoch to the next.* Not built. A half-merged hash table cannot forget the rows of a
   sender that has died in mid-split.
4. *Waves.* Chosen. The splits are divided into at most eight waves. Each sender reads its splits wave by wave, and puts a marker
   on every channel after each. When all channels have ended a wave, the receiver has exactly that wave's rows for each of its
   shards, and keeps them. A new epoch sends a shard only the waves that its owner lacks.

No row arrives twice, because a wave is a fixed set of splits, whoever reads them, and the rows of an unfinished wave are
dropped with their epoch. Nobody waits at the end of a wave. A table's waves are the very rows that it is being filled with.
A stage that uses its rows at once keeps them besides, in spare memory, until its own result is kept. Partial aggregates are
flushed after each wave, so a grouping with few groups sends up to eight times its few rows. Over loopback, and for less than
384 MiB of input a thread, there are no waves.

**Measurements.** `bench/fleet rings --claims 2000m --workers 64 --iterations 1`, on 8 machines of 8 cores, one run each. The
shuffle takes about 5 s, and one machine's workers were frozen after 4 s. Sent bytes are counted on the machines that answer at the end,
and include the one iteration. All runs had the same digest.

| | no failure | sent | with the failure | sent | values read |
| --- | --- | --- | --- | --- | --- |
| no cache and no waves (f577ebd, which had turned both off for this run) | 15.2 and 15.5 s | 16.2 and 16.6 GB | 27.4 and 26.9 s | 22.2 and 26.6 GB | 11,300 million |
| cached columns (`BATON_WAVE_BYTES=1T`) | 13.0 s | 16.3 GB | 29.2 s | 25.2 GB | 6,004 million |
| cached columns and waves | 14.1 s | 16.6 GB | 26.3 s | 18.5 GB | 6,004 million |

The first line ran on other machines than the rest. One pass reads 6,004 million values. With waves, 1,584 million of the 2,000
million rows were not sent again. Waves may cost a second when nothing fails, but single runs differ by as much.

**What we got wrong.** The failure still cost 12 s, and we first blamed the shuffle. `baton explain` showed one worker that was
busy twice as long as the median, before the loop and in it. A lost shard went to one of the 16 workers after its home, or to
the next that was alive. The eight workers of a machine are neighbours in that order, so the first survivor after them
inherited 36 shards on top of its own 16. Now no worker inherits more than an even share (`protocol/src/layout.rs`).
The table above is from before this fix, and the run has not been timed again on real machines.

At first a receiver was woken only once enough bytes had arrived. When a sender dies the flow stops, so the last whole waves
were never noticed, and in the test with little data none was. The end of a wave now wakes it too.

**Not done.** Only a shuffle that comes straight from an input has waves. A second shuffle behind it starts again, from the first
one's kept waves if there was memory for them. Waves are never written to disk for a later process.
