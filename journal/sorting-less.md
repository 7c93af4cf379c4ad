# Sorting less

Window functions such as `rank` and `ntile` normally sort all their rows, in every iteration. Often the query uses the
rank only coarsely, for example to keep the top hundredth. This entry explains how Baton avoids most of the sorting
then. It builds on range buckets, which partition a window's rows by their `ORDER BY` value. Names such as `quantiles`
are workflows in `bench/workflows`.

`quantiles` was 1.6 times DuckDB's speed and `percentile` 3.3. Both were already spread over all lanes by
[range buckets](hot-keys.md). `baton run --explain` showed where a claim's 185 ns in each iteration of `quantiles` went: 99 to the
window, 29 to sending the row, 20 to adding its range bucket's offset, and 16 to the aggregate that followed. And all of that was
done to learn which tenth the claim is in.

The whole `baton run --workers 4`, with 10 million claims of seed 11 on 16 cores, in three turns. The 32-core host had a load
of about 20. "Before" is b44b8d8. "After" is 7b92f0f, which has other changes too, to filters, keys and hash tables. The
outputs were equal to the bit. Each figure is from `time taskset -c 16-31 baton run bench/workflows/NAME.yaml ...`.

| workflow | before, s | after, s | processor seconds before | after | chiefly by |
| --- | --- | --- | --- | --- | --- |
| `quantiles` | 1.60 to 1.61 | 0.31 to 0.37 | 15.3 to 15.9 | 3.0 to 3.1 | settled range buckets |
| `percentile` | 1.34 to 1.38 | 0.33 to 0.39 | 10.1 to 10.8 | 1.9 to 2.1 | dropped range buckets |
| `velocity` | 1.24 to 1.32 | 0.79 to 0.84 | 15.3 to 16.6 | 9.0 to 9.7 | flat loops, and no sort |
| `keywords` | 0.77 to 0.98 | 0.45 to 0.50 | 10.3 to 12.0 | 6.0 to 6.3 | text kernels; one search and not two |
| `backlog` | 2.53 to 3.59 | 0.89 to 0.97 | 21.3 to 35.7 | 8.1 to 8.6 | prose is no longer copied, and the plan is another |
| `export` | 2.83 to 4.27 | 2.10 to 2.55 | 11.7 to 15.4 | 10.1 to 10.9 | reading ahead |
| `budgets` | 4.07 to 4.29 | 1.65 to 1.71 | 10.5 to 11.0 | **15.8 to 17.9** | [range buckets for a hot key](hot-keys.md) |

In the same sitting calibrate, `rings`, `daily` and `offices` were no slower than before. The single runs below are processor
seconds, from a host with a load of 50 to 110.

## Ways to need no order

| option | verdict |
| --- | --- |
| A faster sort | Built, below. With the very place needed, `percentile` went only from 10.4 to 9.1 s (one run each): most of the rest is moving rows. |
| Select each quantile by rounds of counting | Not built. Each round is a trip to the coordinator, and it serves only `ntile`. |
| **Count the range buckets once, and sort only those in which the order shows** | Kept (525e3bd). |
| **Count each group of peers**, where there are few | Kept (af2548a). |

**Settled range buckets** (`optimizer/src/rewrite/range_buckets/settling`). The count of each range bucket was there already, and gives its first and
last place. The planner follows the rank to all its readers, through comparisons, `floor` and arithmetic with constants,
and writes two conditions over the table of range buckets: can any reader tell those two places apart, and can any row pass the
filters? A threshold in the state counts as the range of its values. In `quantiles` 0.3% of the rows are still sorted, and
1,019 MiB over the network became 8. In `percentile` 99% are dropped where they lie. A reader that needs the very place
of every row leaves the plan as it was. So does a threshold that comes from a step.

**Counted peers** (`range_buckets/peers.rs`). A rank, or an aggregate over a `RANGE` frame, is the same for all peers. With few
groups the window is taken over a `GROUP BY`, and joined back. `cume_dist` of 500 scores in 8 partitions went from 7.1 to
1.5 s, and a running sum by region and day from 3.1 to 1.5 (one run each). Our first version went by the usual estimates.
They take a column of which nothing is known to have √n values, so it would have grouped by the amount itself, and ranked those groups on one
lane; three tests of plans caught that. It now needs evidence (`analysis/variety.rs`).

## The window itself (0d54054)

`velocity` spent 67 ns a row on rows that were already in order, in partitions of nine. Every pass had a loop for each
partition, and mispredicted its end. Now each row knows its partition's bounds, and a function is one flat loop. Rows are
first compared with their neighbours, and sorted only if one is out of place. That made it 35 ns. A large tie is sorted by
radix on its leading bits alone. An integer `RANGE` frame is found by one merge without branches: 6.6 to 6.3 s, one run
each, which is within the noise, though the search had been a third of the samples.

`tells_peers_apart` had been written twice, and the two differed on a `ROWS` frame that is unbounded at both ends. The
planner's was right: no aggregate depends on the order of its rows. The operator's only ordered some zeros needlessly, so
no answer was wrong. `first_value` and `last_value` tell peers apart over any frame, and did in both.

## `ORDER BY ... LIMIT`, and text

A partial top-k evaluated every column of the order for every row. It now tests the first against a threshold, and rows that tie with
the threshold, as scores do, against a second (2d43d31). In `keywords` that step went from 7 to 3.5 ns a row.

`lower`, `length`, `strpos` and `substr` went through a copy of each batch's texts; they now read them where they lie. And
a rule's search was made in the first version, thrown away, and made again in the second to be remembered (1a10149).

## Large sinks

`export`'s loop ended after 1.4 s and the command after 2.8. The guess in [bottlenecks.md](bottlenecks.md) was that it waits
for the client, which fetched one version at a time. The client now asks for up to three large versions ahead (874f26c).
That gained about a second of three, and it still leaves most cores idle. We did not find out for what it waits now.

**Not built: senders that sort, and a sink that merges.** The sort is 57 ns of the 300 that a row costs the coordinator; its digest
and encoding are 170. All of it overlaps with the next versions. One version's rows must still fit the coordinator's memory.
