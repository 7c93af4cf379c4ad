# Fetching by key: claims stay where they are read

## The problem

Before its loop, `calibrate` joins every claim to four columns of its policy. On a fleet the policies are too many to
give to every worker, so both tables were shuffled by `policy_id`. At 10 billion claims on 320 workers, that moved every
claim across the network, at 18 bytes each. It also mixed the rows of all splits in every shard. So when a machine died,
every survivor had to read all its input again to find the lost rows.

## The design

A join before the loop can now **fetch** its matches (`Operator::Fetch`). The lane that reads a split collects its rows,
sends their distinct keys to the workers that hold those keys, and gets back only the columns that it needs, in the order
in which it asked. The joined rows stay with their split, so they are cached, stolen and made again split by split.

- **The lookup table stays too, if it is sorted.** Parquet footers show whether a column's row groups overlap. If they do
  not, each worker keeps the splits that it has read, and tells the others which ranges of keys those cover. Otherwise
  the table is sharded by hash. A wrong guess costs only time, since a key goes to every worker whose ranges cover it.
- **A lane stops and waits for its answers.** That keeps the operator simple. The thread stays busy because a fetching
  stage runs three lanes for each thread. They take turns by whole splits, or they would all come to wait at once.
- **Answering goes first.** A lane ends its step after the current batch if a request is waiting, which matters on a
  worker with one thread. Each worker had at most 64 requests under way ([now a window's all leave at once](the-load-at-its-limit.md)), and begins with the worker after itself.
- **After the keys have been found, it is the ordinary join.** So any key type, NULLs, repeated keys, further conditions,
  and inner, left, semi, anti and mark joins all work, and the tests compare both with one model.
- **If it runs out of memory, the run goes on without it.** A holder needs its whole part of the table in memory, where a
  shuffle needs one shard at a time. The planner's guess of a text's length can be far off, so a fetching plan that has no
  room before the loop is replaced by one that does not fetch.

## The wire form

Whole bytes would not have been enough. The four columns of a policy take 8 bytes that way, and 45 bits when each is packed
at the width of its greatest value. But three of them have long tails, and their entropy is 37 bits. Rice coding comes
within a few tenths of a bit of that for each, and suits the steps between sorted keys as well. The encoder chooses it
column by column, from the data (`columns/src/wire/packing.rs`). All edges between machines now use this form, the
shuffles below included. Over loopback, only fetches do.

We wrote the 150 lines ourselves because the bit-packing libraries that we know work on blocks of 128 integers and have no
Rice coding. We did not measure one.

## Fetch against shuffle

Eight machines of 8 cores, with 64 one-thread workers of 3 GiB, and 2 billion synthetic claims: 31 million for each
worker. Every line is one run of three iterations, with the disk cache off. The rivals gave equal digests.

```
bench/fleet calibrate --claims 2b --workers 64 --iterations 3 --explain FILE --cluster WORKERS
```

The workers had `BATON_DISABLED_RULES=fetch-by-key` for calibrate's shuffle, and `BATON_STRATEGY=fetch` for the narrow
fetch. The bytes are those between workers, from `baton explain`.

| join | plan | first saved version | processor time until then | bytes a claim |
| --- | --- | --- | --- | --- |
| calibrate | fetch from ranges, first run on new machines | 9.7 s | 466 s | 5.9 |
| | the same, later | 6.6 s | 287 s | 5.9 |
| | shuffle | 22.4 s | 1,086 s | 13.3 |
| calibrate, with the key cast so that it does not look sorted; another seed | fetch from shards | 10.0 s | 447 s | 7.5 |
| only `day` of each claim, and the same four columns of its policy | fetch from ranges | 5.3 s | 200 s | 5.8 |
| | shuffle | 7.3 s | 362 s | 4.9 |

These machines get their memory from their host when it is first touched. That took a fifth of the processor in the first
run, and some of the shuffle's time too, as it needs more memory than the runs before it had touched.

With 256 workers of 900 MiB on the same machines and 1 billion claims, the fetch took 10.8 s and 6.2 bytes a claim, in one epoch.
At full size, with 10 billion claims on 320 workers of 40 machines (commit f6c8eed), two cold runs saved their first version
after 17.8 and 16.2 s. The second sent 6.5 bytes a claim before the loop. The fetch took about 200 ns a claim there, against
85 to 150 ns on 64 workers, and was 60% of the loading. We have not found out why.

On one busy host, `baton run` of one iteration of calibrate on 40 million synthetic claims took this processor time. The
forced plans treat the providers in the same way as the policies. Each figure is one run.

| workers | policies broadcast | both joins fetch | both joins shuffle | the planner's choice |
| --- | --- | --- | --- | --- |
| 4 | 5.6 and 8.1 s | 12.4 s | 13.0 s | broadcast |
| 16 | 10.8 s | 13.1 s | 14.8 s | fetch the policies: 11.7 s |
| 32 | | 12.9 s | 18.1 s | shuffle the policies: 20.8 s |

**Where each wins.** A broadcast wins while every worker has more than about half as many probing rows as the table has
rows. A fetch wins beyond that. A shuffle moves fewer bytes when the probing rows are narrower than their matches. It is also the
only plan for a right or full join, and the better one when a key has many matches, when the table does not fit in memory,
or when the loop needs the rows sharded by that key anyway, as `bursts` does. So the planner keeps all three.

Its choice was the slower one twice above: for the narrow rows, and for 32 workers on one host. It takes every integer
for 3 bytes, and charges a message over loopback as much as one between machines. On TPC-H at scale 1 with 4 workers,
five queries fetch, and take the same time as without, within the noise of that host (`bench/tpc --workers 4 --repeat 5`).

## What we got wrong at first

- The first version (6c099c9) sorted a window's keys in one piece, and took each column of a match by itself. A window of a million
  rows does not fit the cache, so that cost several misses for each row, and we estimate 70 bytes of temporary memory. Keys
  are now sorted bucket by bucket (027101e), and the integers of a row share one word (`columns/src/row_packing.rs`). Loading 160
  million claims on 16 workers of one busy host went from 49 to 37 s of processor time.
- The first prices left out that every worker tells every other what it holds, and that a small table is read by one
  worker. The planner then fetched from tables of 25 rows.
- With those prices mended, 4 workers of 8 threads fetched the policies of 40 million claims. The broadcast was charged
  for a hash table that is never built when the key is sorted.

## A second look at the processor time

On the 320 workers, 27% of the samples of loading were the kernel clearing fresh pages. An operator's time in `baton explain` includes
such faults, so they are probably much of the fetch's 200 ns. None of the fetch's own functions that the profile names had over 2%.

We had suspected a peak of short-lived buffers. But 4 workers that fetched for 25 million claims each peaked at 927 MiB, of which
the prepared claims alone take about 675. So most of the memory that is touched is kept, and smaller windows could save little.

Three things changed, and the wire form stayed as it was.

- Integers are packed and unpacked eight at a time, by code that is compiled for each width. Their unary parts go eight to a word.
- The deal into buckets prefetches each bucket's next cache line.
- A broadcast table of numbers takes the narrowest word that holds a row (`operators/src/join/packed.rs`). A row of under 16 bits then takes
  2 bytes for each key, where it took 8. This aims at the join to 10 million providers, and was not timed at that size.

One iteration of calibrate on 40 million synthetic claims took 8.3 to 9.1 s of user time, against 8.5 to 10.1 s before. The two binaries ran at
the same time, four times, on a host with a load of about 150. The new one was faster each time, by 1 to 11%.

    BATON_STRATEGY=fetch baton run c1.yaml --data synthetic:claims=40000000,seed=3 --out O --workers 16 --memory 2GiB

Here `c1.yaml` is calibrate with `iterations: 1`. Sorting the keys is now the largest part of the fetch. In a small program of its own it took about 11 ns
a key. Neither other numbers of buckets, nor remembering each row's place in the deal, gained more than a tenth there, so neither was built.

## Not done

- **Asking for less.** A few bits of each policy can show that most claims will never be flagged, and only the rest would
  need the full join. That needs bounds on the state of versions that do not exist yet, and a way to fetch in mid-loop when
  they turn out wrong.
- **Streams.** A join of a stream's batch to a prepared table, as in `daily`, is inside the loop, and still shuffles or asks
  by hashed keys.
- **Ranges for a table that is not sorted.** Sharding by hash spreads a worker's keys over the whole range, which costs
  each key as many more bits as it takes to number the workers.
