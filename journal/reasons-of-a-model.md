# A model's reasons

An investigator got a score without a reason. The libraries have one, each feature's Shapley value by TreeSHAP, but take 7 to 16 ms for one row of a
model with 500 trees: hours for a million claims. `contributions` has to give their numbers, with the same bits on every worker.

## The options

`L` is a tree's leaves, and `D` the distinct features on a path. Only the last was built; the others' costs are counted, and not measured.

| option | for a row and tree | verdict |
| --- | --- | --- |
| TreeSHAP, as the libraries have it | `L D²`, with divisions and branches | No faster than they are. |
| A table for each leaf, by which of its features a row agrees with (Fast TreeSHAP v2) | `L D` scalar additions, each with a lookup | The first plan. But LightGBM's trees of 63 leaves have `D` near 12, so one leaf's table may take 32 KB, and a model's hundreds of MB. Deep trees would need a second mechanism. |
| The Shapley weights as an integral, with a vector across the points of a quadrature | `2 L` steps, each with a row's state to look up | Three to six points leave lanes idle. |
| **The same, with a vector across rows** | `L D / 2` multiplications and the like, eight rows at a time | No tables, no branch on a row, and any depth. It reuses the sets of rows that `predict` makes for each split. |

The integrand is a polynomial of a degree below `D`, so Gauss's rule with `D / 2` points is exact. It only multiplies and adds numbers that are not negative, and never
divides by what may be zero, so a split that no training row took needs no case of its own. An edge's factors are computed anew for each 512 rows. That costs two divisions
for each edge and point, and keeps the memory at one tree's.

## The roofline

For each split and eight rows the walk has 14 vector operations for each point and 21 beside. A core does two a cycle, at 2.1 GHz. The models have 500 trees and 40 features.
The times are one thread's, for the kernel alone, on a Xeon whose other threads were all busy.

| µs for a row | splits; points | the library | roofline | AVX-512 | AVX2 | SSE2 |
| --- | --- | --- | --- | --- | --- | --- |
| LightGBM, 63 leaves | 31,000; 5.9 | 15,960 | 96 | 217 to 242 | 377 to 408 | 768 |
| XGBoost, depth 6 | 25,517; 3 | 6,670 | 48 | 112 to 128 | 197 to 220 | 423 |

So it is 2.3 times the roofline, of which up to 2 is the core's other thread. All three columns have the same bits, as Rust neither fuses nor reorders.

| tried, each by itself | AVX-512 | AVX2 | kept |
| --- | --- | --- | --- |
| strips of 16 rows, for 32 | 1.00; 0.98 | 0.96; 0.91 | no: within the noise of a tenth |
| strips of 64 | 0.96; 0.88 | 1.15; 1.15 | no |
| a second copy of the loops for an edge whose feature is new on its path | 0.91; 0.93 | 0.91; 0.87 | no: likewise, for twice the code |

A whole `baton run` on two workers, as `bench/analyst.py` makes it, in processor seconds and in turns with the library on one thread. It explains 4,096 rows of 20 features, so its start
is a large part. The build had only `models` fully optimized.

| | Baton | the library | ratio (aim: 0.5) |
| --- | --- | --- | --- |
| LightGBM | 2.37; 2.29; 2.28 | 57.5; 57.0; 57.1 | 0.04 |
| XGBoost | 1.93; 1.77; 1.69 | 27.2; 27.5; 26.6 | 0.06 to 0.07 |

Functions that are generic in their columns are compiled with their caller. That is the crate `sql`, which is built for size, so `predict` never had this crate's level of optimization.
It showed in a build with `sql` not optimized at all, where a million rows took 38 s. Both now take plain slices, and the same takes 5.3 to 6.2 s. What a release gains was not measured.

## Only for the rows that are kept

The natural step is `SELECT id, predict(gbm) AS risk, top_reasons(gbm, 3) ...`, with a queue after it. That explained every claim to keep a hundred: a filter does not pass the projection that computes what it tests,
and a `LIMIT` or a `row_number()` breaks ties by all columns, the reasons too. The rule `compute-reasons-late` passes the features up instead. Where the reasons break ties, it first keeps the rows
whose `rank()` by the written keys is within the limit, which loses no tied row.

| 100,000 rows of the LightGBM model, on 3 cores; one run each | before | after |
| --- | --- | --- |
| `ORDER BY risk DESC LIMIT 100` in the same `SELECT`; in a later step | 11.5 s; 10.1 s | 0.64 s; 1.3 s |
| `WHERE risk > 0.9`, which keeps 2.5% | 10.9 s | 1.4 s |
| `QUALIFY row_number() OVER (PARTITION BY region ...) <= 20` | 10.0 s | 2.8 s |
| `WHERE risk > cutoff`, with the cutoff in the state | 10.0 s | 9.6 s |

The slices came in the same build. They took `predict` alone from 1.8 s to 0.95 s, so they are about a second of each gain.

The last row is not gained. Reasons that are computed once for all rows move into the loop only past a `LIMIT` whose rows, over all iterations, are fewer than the input's. A filter's share is not known
when the rule runs, and one that keeps a twentieth for 100 iterations would be five times worse. That needs a rule that goes by counted rows. Written in the last step, they are computed for its rows alone.
A step with several readers that each keep most rows now explains those for each. `predict` is left where it is written, as a queue nearly always reads it.

## Equal to theirs

LightGBM's agree within 1e-13. XGBoost's were off by 1.3e-6 at first, and the error was theirs: they round each feature's sum to 32 bits after every tree. Doing the same brought it to 3.5e-7,
and costs 4%. What is left is their rounding inside a tree, which goes by the size of the leaves. In a regression on amounts of tens of thousands that is 0.004, or 2e-7 of the row's greatest
contribution, and 1.6e-5 of a small one. To share that would take their algorithm, step for step. Our sums are the nearer to their own prediction.

LightGBM's `rf` averages its trees in a prediction but not in `pred_contrib`. Neither do we.

`top_reasons` of several classes explains the likeliest, which is what was decided about the row. Several targets or quantiles have no such one, and are refused.
