# The planner

The planner turns a workflow's dataflow graph into stages, and decides for each join and aggregate whether rows stay
where they are, are shuffled by a key, or are broadcast. This entry gives its principles, and the estimates that turned
out to be wrong. Names such as `quantiles` are workflows in `bench/workflows`.

DataFusion's optimiser plans one query, once. Here the same queries run a hundred times, and the question is what need
not be done again and which rows need not move. So `crates/optimizer` has its own rewrites, and prices the whole run.

- **What does not depend on the version is done once**, down to parts of one expression. A part that can fail leaves the
  loop only if every row would have met it, since a rewrite may never add an error.
- **Placement is a search.** Taking the cheapest way for each node is short-sighted: sharding a prepared table costs now
  and pays in a later join. So each other choice is tried in turn, and kept if the whole run gets cheaper.
- **Every worker plans for itself**, so nothing may depend on the machine, and no plan is sent.
- **Every choice gives the same answer.** Tests run each case with the cheapest plan, with shuffles everywhere and with
  random choices (`BATON_STRATEGY`), and compare the bits.

No other design was built. What follows are its wrong guesses, each found by writing a workflow that it had not seen.
Times are for 10 million claims on 16 cores; CPU seconds are from a busy host.

| guess | what happened | now |
| --- | --- | --- |
| A byte costs 20 ns, as between small machines. | On one host, `quantiles` copied all claims to the coordinator and sorted them on one thread, to save a shuffle: 9.2 to 9.8 s. | Over loopback a byte costs a tenth: 2.4 s, with [range buckets](hot-keys.md). |
| The groups of a computed key are the product of its parts' values. | `buckets` seemed to have a group for each row, so every claim was shuffled. It has a few thousand. | A large aggregate always has a partial half, which lets rows pass if it finds that it does not help. With faster `\|\|`: 52 CPU seconds before, 14 after. |
| Each filter in the loop keeps 5%. | After three, `backlog`'s window seemed to have about a thousand rows, and went to the coordinator. | Only the first keeps 5%, and later ones half. The run's time did not change: it goes into shuffling `notes` once. |
| Any column may break a window's tie. | A `row_number()` straight over `claims` read, shuffled and kept `notes`: 1.9 GB a worker, 32 CPU seconds. | Only the first tie breaker is kept if the others include prose: 0.34 GB, 9 seconds. A tie that remains starts a new epoch with all of them. Since these figures were taken, the scan decodes the other columns and drops them ([why](aimed-queries.md#the-last-three)). |

Sizes come from Parquet footers and from which columns are joined. Once it has counted its rows, a run may
[plan again](planning-again.md).

## A search that kept a bad start

Timed against b44b8d8, `watchlist` had become slower: 2.05 s against 1.24 s. Its plan joined all claims
on the coordinator before the loop. The search had tried that, which left the loop no way to take the table but to shard it; the
sharding paid, and so both were kept. It now holds the loop as it is at the end, and places what comes before afresh. That
changed no other plan of `examples/` or `bench/workflows` at 4, 16 or 64 workers. `watchlist` is still a little slower than
it was (1.11 and 1.17 s against 0.98 and 0.99): it is sharded by provider and specialty, since the planner cannot see that
the first decides the second.
