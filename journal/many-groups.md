# Millions of groups, and joins with large tables

Some workflows group or join nearly all claims in every iteration, by keys with millions of values. Hash tables of that
size do not fit the processor's cache. This entry lists what was done to the aggregate and join operators about that.
The names in the tables are workflows in `examples/` and `bench/workflows`.

**Problem.** `reach` (four `count(DISTINCT)`), `labels`, `ledger` and `backlog` were only 2.8 to 4.5 times as fast as
DuckDB. In `reach`, `perf` found 35% of the samples in filling and growing tables of ids, and 18% in the kernel, zeroing
pages for them. Once that was mended, single queries were written to look further. On four that regroup all claims
in no order, Baton still needed 63 to 78% of DuckDB's processor time.

All figures are processor seconds, user and system, of a whole `baton run --workers 4` over 10 million claims on 16 cores.
The host had 32 cores and a load of 50 to 150. **Elapsed times meant nothing there**, and even processor time grew with
the load: one binary took 21 and 29 s for `reach`. For elapsed times see [the figures of that time](earlier-figures.md#other-workflows).

## Results

Two turns each, of b44b8d8 and 734d848. The later one has other work too, on expressions, filters and sorts, and was
built incrementally, which costs a little.

| workflow | before | after | mostly by |
| --- | --- | --- | --- |
| `reach` | 61.3, 59.0 | 25.7, 26.6 | 1, 2 |
| `sprees` | 70.1, 73.9 | 37.9, 35.9 | 5 |
| `backlog` | 28.3, 22.0 | 10.2, 10.0 | 7 |
| `ledger` | 15.2, 15.0 | 9.6, 8.9 | 5, 6 |
| `upcoding` | 25.3, 25.5 | 22.2, 19.7 | |
| `buckets` | 13.7, 13.2 | 11.6, 11.6 | |
| `labels` | 9.3, 8.6 | 8.3, 7.9 | |
| `bursts` | 15.3, 16.7 | 15.1, 14.8 | |

`calibrate`, `daily` and `offices` did not change beyond the noise, and `rings` went from 9.9–10.2 to 8.1–9.6 (three turns).

`bench/groupings all --claims 10m --seed 11 --cores 16 --repeat 2 --earlier OLD`, at 8d0e79e. These are the queries that the
work was tuned on. Each figure is the mean of two turns, and includes reading the files.

| query | before | after | DuckDB | mostly by |
| --- | --- | --- | --- | --- |
| `two_numbers` | 18.1 | 7.3 | 24.0 | 3 |
| `text_and_number` | 17.0 | 9.5 | 27.7 | 3 |
| `one_text` | 18.2 | 14.8 | 31.0 | 3 |
| `five_columns` | 8.3 | 4.4 | 23.4 | 3 |
| `fixed_key` | 26.4 | 7.0 | 29.3 | 3, 4 |
| `joined_back` | 31.4 | 13.6 | 64.7 | 4 |
| `distinct_by_amount` | 21.4 | 12.2 | 33.3 | 3 |
| `distinct_by_policy` | 17.6 | 9.3 | 73.8 | 1, 2 |
| `distinct_pairs` | 66.6 | 11.4 | 34.5 | 8 |

## What was done

1. **Keys in order need no large table** (034055e, 3ecae67; `keys/pairs.rs`). Prepared shards were already sorted by their
   key, but pairs of columns did not gain by it. Now a pair leaves the table once its first half has passed, and all come
   back if the order breaks. An integer in a later column is packed as it is, and no longer numbered first.
2. **`DISTINCT` wants no ids** (034055e; `keys/set.rs`). It keeps a bit for each possible key while those are dense enough,
   and gives a row as soon as it is new. With 1, `reach` went from 51.6 to 27.1, one run each.
3. **Groups in no order are radix partitioned** (b2d1e28, 19ddcc6; `aggregate/radix_partitions.rs`). Beyond 65,536 groups a lane keeps its rows,
   packs each key into one word, splits the rows into buckets of 16,000, and groups each bucket in the cache, with no branch
   that depends on the keys. Full partitions are grouped early, so their size follows the groups and not the rows. It takes less
   memory too: with `--memory 256MiB`, the largest process of `two_numbers` peaked at 193 MiB, where it had 415. A lane
   starts as the one before it ended. After a partial half has failed its trial, the next trials take one batch and not three.
4. **A prepared table may be sharded by a key of several columns** (dd6305a). Then nothing is sent in the loop, and 1 applies.
   After 3, `joined_back` went from 23.4 to 12.2 and `fixed_key` from 8.4 to 6.1.
5. **Joins and carried tables** (3ef6e4f). A shard has every sixteenth `claim_id`, and its array of ids took 40 MB. A bitmap
   with running counts takes 2.5 (`join/ranks.rs`). A carried table that gained one key used to build its whole index
   again. Now the new keys get a small index of their own, and those are merged as they grow.
6. **Ascending integers travel as steps of one byte** (470a75c). `ledger` saves five million rows in each version, and a
   row now takes about 3 bytes, where it took 6.
7. **Prose stays where it is** (39c6a8c, 470a75c). `backlog` shuffled 2.3 GiB of `notes` so as to join all claims with a
   carried table, and only then tested a threshold that drops nine in ten. The threshold now comes first. And rows that wait
   in a table for their own average refer to the prepared texts, where they copied 6.8 GiB in a run.
8. **`count(DISTINCT (a, b))`** built a struct for each row, and compared its bytes. Its fields are now the key (d937721).
   `count(DISTINCT a, b)` is still refused: the oracle has no such call to compare with.

## What did not help, and wrong guesses

- **Fewer branches in a large table.** A first pass without branches over each row's home slot left `two_numbers` at 16.4,
  against 14.6 before. The time is cache misses, and only 3 removes those. The pass is kept for small tables, where a
  wrongly guessed branch should be the larger cost. It was not measured by itself there.
- **Prefetching in the array of ids**: 2.5 ns a row against 3.0, at 4 MB, in a loop by itself. It was not built.
- **Moving the threshold first did nothing for `backlog`**, at first: 39.9, against 42.9.
  After a join with a larger carried table, its rows no longer counted as filtered. So the next condition was again guessed
  to keep 5%, and a million rows of prose went to the coordinator in each version. Two rules against gathering changed nothing, as
  the guess was below both. The guess was mended.
- **Offering every key of several columns** for sharding changed the plan of `clearinghouse`, and of `rulebook` on 64 workers,
  which would have shuffled all claims by 384 uneven values. Neither was timed. Now the key must have many values, and a
  quarter of the rows must meet it. No example's plan changes on 4 or 64 workers.
- **Keeping each row's group from one version to the next** was not built. It needs lanes that meet the same rows in the
  same order, which a filter or a shared table breaks, and 4 gives much of the gain.

## What is left

- `labels` and `bursts` gained little. In `labels`, one thread of each worker indexes a broadcast table while the others wait.
- A text with 26,000 values crosses the network as text, and is hashed again there: `text_and_number` against `two_numbers`.
  A dictionary that each link remembers would spare that.
- In `ledger`, 40% of the samples are on the threads that store and copy checkpoints.
- Three of the nine queries still take more than a third of DuckDB's processor time.
