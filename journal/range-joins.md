# Joins on ranges

## The problem

A join on an equality and a range made every pair with an equal key, and then filtered: 110 pairs for each that it kept, in a workflow that an independent check wrote.
Keys are uneven, so it gets far worse. Of 2 million claims a provider has 1,000 on average, but a claim's provider has 9,200. That is 18 billion pairs.
Without an equality it made all pairs. A range whose width is in the state had them all prepared before the loop.

The floor is a sort of one side, at 20 to 40 ns a row, two binary searches for each row of the other, at 2 to 4 ns a step, and a few ns for each pair that is kept.

## The options

| option | for | against |
| --- | --- | --- |
| Rewrite it into a join on buckets of the range's width | no operator | It needs a constant width, and does nothing for one bound, or for intervals. |
| Solve each condition for the sorted column, and search integers | the quickest search | `a.t - b.t <= INTERVAL 1 HOUR`, epochs, decimals and floats each need their units, their rounding and their overflow. Every slip is a lost row. |
| IEJoin, which sorts both sides | two unrelated inequalities | Neither side can stream, and a fixed side is merged anew in each iteration. |
| **Bisect by evaluating the condition itself** | Exact for every type, with no algebra. | A step costs an evaluation. |

## The choice

`plan/ranges.rs` only asks whether a conjunct is monotone in one value of the sorted side. `abs(d) <= c` is two such tests. The operator (`join/search.rs`) then bisects for 8,192 left rows in step:
one gather and one vector evaluation a round. Rows that have ended are dropped once they are half, so one hot key does not make all rounds long.

- **The filter stays where it is.** The join reads the filters that follow it, and only leaves out pairs that they would drop. So no plan of a look-up changes, and the operator decides by the matches that it really finds:
  it searches from 20 a row, and sorts once it has tried 4 pairs for each right row. The sorted rows stay with the index, so a fixed side is sorted once.
- **Errors.** What is monotone overflows at an extreme, so each batch is tried against the least and the greatest value. If that fails, or a float is not finite, it makes all pairs as before.
- **Intervals on the sorted side** are sorted by their starts. The second search is in the greatest end so far, which is exact unless one interval holds others. Then a tree of greatest ends, by eights, skips the short ones.
- **`EXISTS`** tries one pair for each row, and then four times as many for those that still have none.
- **An aggregate of a range makes no pairs** (`join/totals.rs`). If the bounds are the whole condition, the keys are of the probing side and the arguments of the other, each row's states come from a binary tree of states. That serves every aggregate with a small state.
- **A width in the state** is joined to one side first (`rewrite/range_joins.rs`), unless the pairs are few enough to prepare. The cost model looks up the side that can be searched.
- **`ASOF JOIN`** is no operator. A `lag` gives each right row the end of its range, and the rest is a join on intervals, which every rule and the tracking of errors already know. It pays a second sort.

## What it gains

`bench/cliffs`, 2 million claims, two workers on three cores of a busy host: processor seconds of a whole run, one run each. "After" is a build without link-time optimization, whose planning alone takes 0.2 s more.

| | before | after | DuckDB, as written |
| --- | --- | --- | --- |
| a provider and `BETWEEN`; `abs`; a relative width | over 32 for the first | 0.9; 1.0; 1.2 | over 20 s of wall time for the first |
| an hour, as a left join; as a difference | | 1.4; 1.5 | |
| no equality | over 30 | 1.4 | 4.3 |
| 5,000 bands | 2.7 | 0.7 | 2.6 |
| overlaps, with a few long intervals; `NOT EXISTS` with two inequalities | | 1.8; 1.5 | |
| a width in the state, 10 iterations | | 4.2 | |
| `ASOF JOIN` | refused | 1.7 | 2.8 |
| a count and a sum of 30 days, 7 billion pairs: as a join; as a window | ; 0.5 | 1.6; 0.6 | ; 2.6 |
| a count of an hour: as a correlated subquery; as a window | ; 0.8 | 3.6; 0.8 | ; 2.1 |

So the join is still 2.5 times its window, and the subquery 4.5 times, against an aim of 2. The subquery spends over half on finding its distinct outer rows, grouping by them and joining them back.

## Wrong guesses

- That the search would be most of the time. With timestamps it was the condition: adding an interval went through a calendar, and comparing a duration through a sandbox. [Both are now integers](words-times-and-frames.md).
- That a search pays from 8 matches a row. With a policy's dozen it took 0.96 s against 0.63, of which 0.2 is the build.
- That the guess of ten rows for each key could be tripled for safety. That would search a policy's dozen claims in every iteration, at twice the time of preparing their pairs.

## Left

- Only one range is searched, and which is chosen by its form. A box in two dimensions gains from one of them.
- A further conjunct, such as `a.id <> b.id`, or an argument of both sides, makes the pairs of a range. So does `ORDER BY ... LIMIT 1` in a lateral subquery, for which there is `ASOF JOIN`.
- Without an equality one side is copied to every worker, or both to one. Neither is cut by ranges.
