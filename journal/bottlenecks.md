# Bottlenecks, in turn

This is the history of making Baton fast on one machine: each bottleneck that a profile showed, what was done about it,
and what it gained. The main job is `examples/calibrate.yaml`; the other names are workflows in `examples/` and
`bench/workflows`.

From the [baseline](baseline.md)'s 9.1 s to the figures in [earlier-figures](earlier-figures.md#on-one-machine). The tools were
`perf record` over a whole `baton run`, and later `baton run --explain`. Times are for 10 million claims on 16 cores of a
quiet host, and CPU seconds are from a busy one.

## The main job

1. **Expressions.** Arrow's kernels work on 64-bit columns, and took 62 ns a row for the twelve rules. Our own, over narrow
   integers and dictionary codes, take 2.7 (d377428; [rule-evaluation.md](rule-evaluation.md)).
2. **Grouping and joining by a small key.** Where a key has few values, the work is done once for each value, and a join
   gives a selection that is copied only when read (8e21410).
3. **Work that need not be in the loop**, and rows that need not move (9eda839; [planner.md](planner.md)).

   Together these gave 1.18 to 1.38 s (9f3120f). They were not timed one by one.
4. **The kernel, zeroing pages**: [allocator.md](allocator.md). With small batches joined after a filter (4eae30e), about 1.1 s.
5. **Saving** cost 10%: medians of 1.12 s against 1.02 s with `bench/without-saving.patch`, six runs each. The review queue
   was saved as Arrow, 150 bytes a row, and written three times. It is now saved in the narrow wire form and becomes Arrow
   when a client asks: 1.13 s against 1.08 s, ten runs each, in another sitting.

What is left, by `--explain`: 45% of the loop is scoring, at 5 ns a row, which is about what `bench/peers/limit.c` takes for
its whole pass. 15% is fetching the columns of the flagged claims, a cache miss each. A fifth of the whole time is outside the loop.

## Other workflows

Five examples were written before any tuning. Then came the fourteen in `bench/workflows`, and ten single queries, to find
where the engine was still slow. Each cause below was found in one of them, so their figures are no longer those of unseen work.

| what was slow | why | CPU seconds, before and after |
| --- | --- | --- |
| `velocity`: `lag` and a moving average over all claims | each of a dozen passes over a shard left the cache; integers were averaged as floats. Now 16,000 rows at a time, already in order | 32, 19 |
| `kmeans`: the nearest of eight centres | it sorted to find each claim's first row, in a shard that was in no order | 116, 38 |
| `buckets`: a text key that changes | `\|\|` and casts went through Arrow, row by row. Now once for each combination of values | 52, 14 |
| a join on `amount BETWEEN lo AND hi`, 64 ranges | every pair was gathered. Now each range is tried as constants | 12.4, 2.3 |
| `notes LIKE` a pattern from the state | the same, and so a search was compiled for each row | 41, 17 |
| `CASE` over text columns | dictionaries were merged and sorted for each batch | 13.5, 6.4 |
| `reach`: four `count(DISTINCT)` over most claims | hash tables out of cache. Little was gained then; see [many-groups](many-groups.md) | 72, 52 |

[hot-keys.md](hot-keys.md), [planner.md](planner.md) and [spilling.md](spilling.md) have the others.

## What did not help

- **A second thread for sockets and files.** `export`, with 7 million rows of output, has 46% of its samples there. With
  two threads it took 1.96 and 2.38 s, against 2.04 and 2.06.
- **Smaller checkpoints, for that same workflow**: 2.08 and 2.18 s. Our guess is that it waits for the client, which
  fetches one page at a time: see [sorting-less.md](sorting-less.md).
- **Compiling rules** to machine code: [rule-evaluation.md](rule-evaluation.md).
