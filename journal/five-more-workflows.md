# Five more workflows by an independent check

They were written from the manual before any code was read, and again for DuckDB with the fixed part made once. All first drafts were accepted, and all rows equalled DuckDB's. They are now in `bench/workflows`.
These are processor seconds on 3 million claims, in single runs on three cores of a busy host, of optimized builds, **before anything was mended**.

| workflow | Baton | b5b3acb8 | DuckDB |
| --- | --- | --- | --- |
| `switches`, a Bradley-Terry ranking | 2.70 | 2.84 | 3.62 |
| `placements`, by deferred acceptance | 6.26 | 6.16 | 28.0 |
| `cover`, a greedy maximum coverage | 1.60 | 1.78 | 5.21 |
| `hazards`, Cox's regression | **2.98** | 2.50 | 88.2 |
| `draws`, a sequential permutation test | 1.42 | 1.49 | 4.34 |

None is slower than DuckDB, whose `hazards` has the same window and is not tuned further. But the mean is **1.0** of b5b3acb8's time, for an aim of 0.3. From a sixth to a half of each run comes before its loop.

## What was mended

The later figures are of development builds, which take 0.7 to 1.7 s more for these runs outside the loop. So they compare only where that is said.

**The best row of each of very many groups.** `QUALIFY row_number() ... = 1` over 7 rows a policy went through a partial top-k, which kept a table of all policies and passed half of the rows, then a shuffle, and then a sort.
The cost model gave that top-k no price, took no descending order for presorted, and took a table that starts `WHERE false` to have all claims. And a top-k ended the streaming of sorted groups.
Now short partitions of a prepared table are ranked in the order of their shard. In three turns `placements` took 3.87, 3.94 and 3.85 s, against 5.72, 5.76 and 5.32 of the optimized build before, and 6.00, 5.98 and 5.32 of b5b3acb8.

**An aggregate over `UNION ALL`,** as a loop over a graph has for both ends of its links. The rows met in a stage whose lanes took whatever came, so no key was fixed. Each branch now has its own partial aggregate.
The threads of `switches` were busy in its loop for 1.37 s and not 2.12, in single runs of like builds. Its sums of floats are most of what is left.

**A fixed expression beside the state,** from [the first five](five-fresh-workflows.md). It stayed in the loop as it could fail, and a join might have guarded it. `masks` took 23.6 s and not 71.6, in single runs of like builds, which is the ratio of its rewording.

| a fixed part | now |
| --- | --- |
| above a join | It moves, as the manual says that a join is no guard. If it then fails, the run takes the plan that tracks errors, in which nothing that can fail moves. |
| behind a filter or a `CASE` | A function of a text that gives a text or a boolean moves, and past a filter from 4 iterations on. A cast or a division may have been guarded, and stays. |
| in a join's condition, or in a window | It moves. Those were not looked into before, and `WHERE f(notes) > cutoff` is such a condition. |
| of the right side of a left join; above a union, a window or a `LIMIT` in the loop | It still stays. |

Keeping an expression's results for each fixed batch at run time would need no guess about filters. It was not built: the text would stay in memory, and a part behind a `CASE` would need a place of its own in the evaluator.

## Not mended

- A join with a table that grows looks every row up again, at 8 to 36 ns. Only the new keys would need that. It is a third of what is left of the loop of `placements`, and 40% of that of `contagion`.
- `count(DISTINCT ...)` behind a filter that changes is most of `cover`. It changes too many rows in each round to be [incremental](changed-rows.md).
- `hazards` and `draws` are arithmetic: four means of quotients at 35 ns a row, and `%` in a `CASE` at 16.
