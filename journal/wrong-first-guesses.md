# The workflows that were no faster than before

After a round of work on skipping, fixed keys and joins, a comparison with commit 05b55ff showed nine workflows of
`bench/workflows` that took as much processor time as before, or more. `trusted` took twice as much. This entry says what
their profiles showed, and what we changed. No change knows anything about one workflow.

## The measurement

```sh
baton gen /tmp/claims --claims 10000000 --seed 12 --streams
taskset -c 16-31 bench/against /tmp/old/baton /tmp/claims bench/workflows/trusted.yaml ...
```

The table has processor time in seconds, as the range of two runs in turns (`--turns 2`), with the digests compared. The host
had a load average of 100 to 175 on 32 cores, and the new binary's crates without kernels were built at optimization level 1.
The earlier ratios are from one turn on a quiet machine. A busy host favours the change to the allocator below, so the two
ratios are not strictly comparable, and a difference of a tenth means little.

| workflow | earlier ratio | 05b55ff | now | ratio |
| --- | --- | --- | --- | --- |
| `trusted` | 2.08 | 29.6 to 34.8 | 5.0 to 5.4 | 0.16 |
| `newcomers` | 1.08 | 12.6 to 12.9 | 8.9 to 9.7 | 0.73 |
| `routes` | 1.09 | 34.9 to 35.3 | 19.1 to 19.3 | 0.55 |
| `stumps` | 1.06 | 22.7 to 23.8 | 20.6 to 20.9 | 0.89 |
| `budgets` | 1.04 | 24.3 to 29.6 | 20.5 to 25.8 | 0.86 |
| `percentile` | 1.04 | 2.4 to 2.8 | 2.5 to 2.6 | 0.96 |
| `standing` | 1.00 | 17.2 to 19.9 | 12.2 to 13.3 | 0.69 |
| `triage` | 1.00 | 21.9 to 23.4 | 21.2 to 24.0 | 1.00 |
| `zscore` | 1.00 | 12.3 to 12.6 | 11.9 to 12.5 | 0.98 |
| `sprees` | 0.93 | 38.9 to 49.5 | 32.8 to 33.2 | 0.75 |

## The first plan believed its guess

The planner guesses that a condition inside the loop passes one row in twenty. If nearly all pass, the run counts them and
[plans again](planning-again.md). By then it has run a few slow iterations, and it may have to prepare its tables a second time.
In three places a first plan that is ready for many rows costs little if there are few.

- **A join with a far larger table.** `trusted` tests the policies against the state, and then looks their claims up. At 16
  lanes the replan that used to mend this was no longer made, and a truer price for sending fixed rows has since brought it
  back. But the join need not be in the loop at all. `order-joins` now assumes that half the rows pass a cheap condition
  on a large table that is joined with a far larger one, and so joins the two before the loop. We did not raise the share for
  all conditions, because that would look up the policy of every claim in workflows that need it only for the flagged ones.
- **Shards by several columns** were not considered unless a quarter of the rows were expected to meet that key. So `routes`
  made its 49 million pairs twice. Now they are also considered if the number of rows is a guess. The first version of this
  sharded `clearinghouse` by a hot key, which a test caught, and took 12.3 s of user time in place of 10.3. So it
  applies only if those rows meet no other key.
- **Range buckets that settle** spare most rows of a percentile their sort, and cost little if there are few rows. A first plan now
  uses them if twenty times the guessed rows would justify them (`standing`). They are also used for partitions of 2,000 rows, where other
  range buckets need 16,000.

An independent check found the opposite mistake in `order-joins`. Two tables had the key 0, for "unknown", in half their rows, and
were joined with a state table that never has that key. The rule joined them with each other before the loop, and the run paused
for lack of memory. The footers do not show such a key. So a join now stays in the loop if its key is also joined with a table that
varies, or if it is expected to multiply its rows. The older rule `push-down` can still make this mistake.

Two estimates were plainly wrong. Each column of a carried table was taken to be unique, so the 64 regions of `newcomers` seemed
to be partitions of one row. A column that only copies an input's category now has that category's number of values. And a window
over sorted shards was priced as if it sorted its rows. With 8 iterations `velocity` therefore shuffled all claims in each, and
took longer than with 20.

## The operators

| what the profile showed | the change |
| --- | --- |
| The partial half of an aggregate judges itself after 95,000 groups. A lane that reads one batch of a stream ends before that, so `sprees` hashed 5.0 million rows into 4.8 million groups. | A lane that ends with over nine groups for ten rows lets the next 63 lanes pass their rows on as they are. |
| An exact sum of floats over runs of ten rows added one term at a time, and mispredicted the end of each run. | It takes the differences of running totals, which are exact on the grid that long runs already use. |
| `p_fraud * amount_cents` took three passes: the cast, the product, and a sum of one term. | It takes one. |
| Up to 29% of the samples were the kernel zeroing pages. mimalloc gives free memory back after a second, and a later iteration asks for it again. | A busy worker waits ten seconds. One that is idle or near its budget gives memory back as before. With no giving back at all, 30 iterations of `sprees` took 5.1 s of system time in place of 12.7 (one run each, on a host so busy that an iteration took a second). Short runs on a quiet host will gain far less. |

## Left

- `row_number()` straight over the claims still decodes every column that could break a tie. The documents promise that damage
  in such a column fails the run [under every plan](aimed-queries.md#the-last-three), and most of the cost is the decompression
  that would notice it. We kept the promise. An analyst can avoid the cost by selecting the needed columns first.
- `stumps` and `triage` have flat profiles, in which no kernel has more than 6%. Both filter out at most a few rows in a hundred, and then copy the
  columns of all others, which takes up to a tenth of their time. `percentile` spends most of its time on reading the claims.
- `zscore` was at 0.86 and 0.89 in two single turns, and at 0.98 in the table, so its gain is uncertain.
- We found no general gain for `upcoding` and `bursts`. In `upcoding` more than half of the threads' time is before the loop.
