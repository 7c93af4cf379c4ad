# Keys that do not change

Some workflows group or join nearly all claims in every iteration. Their keys seldom depend on the state, yet every
iteration hashed them, routed them and sent them again. This entry describes how that work is now done once. The names in
it are workflows in `examples/` and `bench/workflows`, and queries of `bench/groupings`.

## The problem

We profiled four such workflows on 10 million claims, with `perf record` and `baton run --workers 4 --explain`. They were
slow for different reasons, and hashing was the main one in only one of them.

| workflow | where the time went |
| --- | --- |
| `reach` | Hash tables for four `count(DISTINCT)`, and 796 MiB of keys on the network. |
| `rings` | Five sums and counts in each iteration, of which three never change; and a third of the time before the loop. |
| `bursts` | Its key depends on the state. Each lane built a table of 340,000 groups, and a fifth of the time went into clearing and copying memory. |
| `upcoding` | Nearly half came before the loop, in reading and shuffling texts. The rest was spread over arithmetic and small batches of text. |

## The design

**A column can be fixed.** The columns of a prepared table are marked as fixed, which means that the same values are expected
in the next version. A filter does not copy a column, but gives a lazy selection of it. So any operator can follow a batch
back to the fixed columns that it was selected from (`columns/src/column/fixed.rs`). It keeps what it has made of those under a
digest of their values, and applies the same selection to that. A filter that depends on the state is then only a mask.

| operator | what it keeps | what an iteration does |
| --- | --- | --- |
| aggregate | The number of each fixed row's group, and the keys. If no row was dropped, also the results of calls whose arguments are fixed. | It adds values by number, and masks the groups that no row has reached. `count(DISTINCT x)` sets one flag for each pair. |
| join | The position of each fixed row's match. For a table that is made in each version, the index of its fixed keys. | It gathers. |
| exchange | The destination of each fixed row. The receiver keeps the fixed columns. | It sends a digest, a mask if there is one, and the other columns. |

An aggregate's keys are fixed columns again, and so are those that a receiver has kept. That carries the property through
partial aggregates, merges, and joins back. A partial aggregate numbers its groups in the order of their destinations, so
that sending them is slicing. The key of a carried table is fixed in each version that adds no row.

The rule `reuse-fixed-keys` decides which operators try this. It can be wrong without harm. An operator that meets rows it does
not know gives them to the plain operator, and learns again after waiting twice as long as the last time. The cache lasts
for one epoch, so a change of workers or shards starts it afresh. Its memory is reserved from the worker's budget, and it is
emptied when memory is short. A key is evaluated for all fixed rows, also for those that a filter drops. If that fails, the
operator works in the plain way, and so reports only the errors of rows that passed.

**Sorted groups are finished early.** That mechanism does nothing for `bursts`, whose key is a policy and a sliding window of
days. Its shards were already sorted by policy. Now their batches end where the policy changes, and the lane tells its
operators at each such place that no earlier policy will come again. Stream processors call this a punctuation. An aggregate
or a window by policy then holds the groups of one batch, which stay in the processor's cache. The shard is also sorted by
the column behind a computed key, so that the groups are runs, and need no table at all. This is the rule
`stream-sorted-groups`. The places are found from the rows themselves, once in each epoch, so a shard that another run sorted in
another way is only slower.

## Options that we weighed

| option | verdict |
| --- | --- |
| Group numbers as columns of the prepared table, added by the optimizer | Not built. Numbers are local to a lane, and a lane's shards change between epochs while prepared tables stay. It would also have ended at the first exchange. |
| A copy of the prepared table for each key, sharded and sorted by it | Not built. A shuffle and a sort cost about a second for each copy of 10 million claims, and `reach` needs four. |
| Aggregating before the loop what does not depend on the state | Done at run time, and not as a rewrite. The optimizer cannot prove that a join with a carried table keeps every row, but the operator sees that it did. |
| Numbering with the plain aggregate's hash tables, as the rows come | Built first. Growing and probing those tables took 3.3 s of the 16.0 s of `reach`, and making dictionaries of the text keys 1.8 s. |
| Holding the first version's rows, and numbering all keys at once by a radix sort or a bitmap | Kept. With the dictionaries left alone and a leaner sort of the shards, `reach` took 9.5 s. These are single runs. |
| A two-dimensional partition of the links in `rings` | Not built. A policy has about seven links, so its value would go to several workers, where it now goes to none. |

## Results

These are processor seconds, user and system, of a whole cold `baton run --workers 4` over 10 million claims on 16 cores. Each is the median
and the range of three turns of `bench/against OLD DATA WORKFLOW`, where the old binary is 05b55ff, and the digests were equal.
The host had 32 cores and a load of 40 to 170, which raises every figure by about a half. The new binary has other work too, above
all a faster Parquet decoder, and its crates without kernels were built at optimization level 1. The aim was half of the old time.

| workflow | old | new | ratio |
| --- | --- | --- | --- |
| `peer_groups` (written afterwards, and not tuned on) | 29.4 (29.3 to 33.0) | 9.4 (9.0 to 11.5) | 0.32 |
| `reach` | 40.9 (36.0 to 59.2) | 14.5 (10.8 to 14.6) | 0.35 |
| `labels` | 8.7 (7.2 to 10.4) | 4.8 (3.9 to 4.9) | 0.56 |
| `bursts` | 23.7 (21.5 to 29.5) | 13.8 (13.7 to 17.5) | 0.58 |
| `rings` | 13.5 (12.5 to 14.4) | 7.9 (7.8 to 8.9) | 0.59 |
| `trusted` | 25.0 (21.1 to 27.1) | 18.3 (16.2 to 18.6) | 0.73 |
| `upcoding` | 32.7 (32.5 to 39.4) | 24.2 (22.1 to 32.6) | 0.74 |
| `zscore` | 10.8 (10.8 to 10.9) | 9.9 (9.5 to 10.2) | 0.91 |

An earlier sitting, before the last few changes, gave 0.69 for `rings`, 0.55 for `bursts` and 0.81 for `upcoding`. The queries of
`bench/groupings` have only ten iterations, so most of their time is before the loop. In single runs, `distinct_by_policy` came to 0.62,
`joined_back` to 0.72, `distinct_pairs` to 0.76, and `fixed_key` to between 0.9 and 1.0. That one numbers its keys for a first plan,
which is replaced after one iteration.

`rings` also ran on 10 machines of 8 cores, each with 8 workers of `--threads 1 --memory 3GiB`, by
`bench/fleet rings --claims 2500m --workers 80 --seed 2 --iterations 20`. That is 31 million claims for each worker, as at 10 billion
on 320 workers. Each column is a single run in one epoch, and the two digests were equal. The new binary also has the packed wire form and the gateways.

| | old | new |
| --- | --- | --- |
| seconds an iteration | 8.20 | 1.26 |
| GiB over the network an iteration, as a mean of all 20 | 12.5 | 1.28 |
| seconds to the first saved version | 22.7 | 20.7 |
| seconds in all | 179.8 | 45.6 |

The first version took about 9 s of that, because it numbers the keys. The mean of the bytes includes the first four versions,
which still send the keys. With 10 billion claims there are four times as many providers, so by our arithmetic a worker has about 6.5 million of them and
not 2.5 million. What it keeps should then just fit in 3 GiB. This entry has no run at that size.

Two things outside the operators stood in the way.

- On 10 billion claims, `rings` was taken for a run that is short of memory, and such a run remembers no keys. The estimate had
  counted an aggregate that no step reads. It no longer does, but a larger aggregate before the loop would still have that effect.
- `trusted` took twice its old time, because a better plan was priced at 80% of the first and so was not taken. That plan
  broadcasts most of a prepared table, which now costs a bit for each row. A replan prices that at 0.3 of a plain broadcast. The
  factor is a guess, and it is the only thing that the cost model knows of fixed keys.

## Wrong guesses

- **That hashing was most of the cost.** Integer keys already went through arrays and sorted runs. For `rings`,
  `bursts` and `upcoding`, what remains is plain arithmetic and the work before the loop, and none has reached half of its old time.
- **That the new mechanism would replace the special ones.** The radix partitions, the bit sets and the ordered tables of
  [many-groups](many-groups.md) are all still there. Keys that depend on the state need them, and so do aggregates before the loop.

## What is left

- `upcoding` copies a text of 10,000 values for each claim through the shuffle, and sends texts again in each iteration.
  Only one claim in 70 passes its filter, which is too few to pay for numbering.
- A window is sorted once only if its order is that of the shard.
- Sums are not merged on each machine before they are sent.
- A receiver cannot drop the fixed columns that it has been sent before the epoch ends. The senders keep them within an eighth of its memory for tables.
- On that fleet, adding values to millions of numbered groups took 19 ns a row and is the largest cost. We suspect cache misses. Ordering
  the rows by blocks of groups was not tried.
- An epoch numbers its keys anew, though the prepared tables outlive it.
