# Wordings that missed the fast paths

After [three passes](narrow-vectors.md), loops that had not been tuned on took 0.61 of fc3fce1's processor time, where the aim is 0.4.
The profiles of 26 workflows were added up by mechanism, each workflow with the same weight:

| share | what |
| --- | --- |
| 28% | the interpreter of [strips](strips.md), mostly in `exp`, `ln`, division and exact sums |
| 8% | the kernel |
| 5% | sums and counts of groups that are not in runs |
| 3% each | Snappy; fetching integers by their positions |

Nothing else had 3%. Reading and preparing 10 million claims took about 1 s.

| option | for | against |
| --- | --- | --- |
| Tune the interpreter further | It is the largest item. | Its functions must keep their bits, which leaves about a fifth of them to gain. |
| Larger batches | Starting kernels and compiling formulas are about a fifth of `logistic`. | Lanes, skipping and memory limits all assume one size. Not tried. |
| **Look for wordings that miss the fast paths** | A geometric mean gains most from its worst members. | No list of wordings is complete. |

So 58 small workflows were written, most with one idiom each. They are not kept. About a dozen cost five to twenty times as much for a row as their neighbours.

## The result

Whole, cold runs on 10 million claims of a new seed, with 4 workers on 8 cores of an AMD EPYC without AVX-512. Four runs shared the machine, and single runs vary by a fifth.
Three builds took four turns in a random order, and gave equal digests for all 45 workflows. A ratio is that of processor times within a turn: the median, and the range.
An independent check wrote the first six, and they were neither read nor profiled for this work.

| workflow | fc3fce1, seconds | 43077cf6, over fc3fce1 | ce3f33fb, over fc3fce1 |
| --- | --- | --- | --- |
| `censored` | 47.7 | 0.45 (0.44 to 0.46) | 0.43 (0.41 to 0.46) |
| `curves` | 17.3 | 0.45 (0.40 to 0.47) | 0.46 (0.43 to 0.50) |
| `deductibles` | 7.2 | 0.83 (0.67 to 0.90) | 0.81 (0.68 to 0.85) |
| `neurons` | 19.1 | 0.79 (0.71 to 0.90) | 0.76 (0.69 to 0.84) |
| `ordinal` | 18.3 | 0.79 (0.65 to 0.89) | 0.64 (0.57 to 0.72) |
| `reserve` | 18.7 | 0.48 (0.47 to 0.50) | 0.44 (0.44 to 0.46) |
| **these six**, as a geometric mean | | 0.60 (0.59 to 0.62) | **0.57** (0.55 to 0.59) |
| [the earlier six](narrow-vectors.md#the-result), which were profiled | | 0.62 (0.58 to 0.64) | 0.53 (0.53 to 0.55) |
| `kmeans` | 51.3 | 0.22 (0.20 to 0.26) | 0.23 (0.20 to 0.24) |
| `bayes` | 28.7 | 0.57 (0.47 to 0.62) | 0.50 (0.40 to 0.62) |
| `logistic` | 18.8 | 0.67 (0.58 to 0.68) | 0.64 (0.55 to 0.72) |
| `mean_score` | 18.9 | 0.78 (0.66 to 0.88) | 0.85 (0.59 to 0.92) |
| `calibrate` | 6.1 | 0.94 (0.88 to 1.08) | 0.95 (0.89 to 0.98) |
| `rings` | 6.2 | 0.97 (0.89 to 1.10) | 0.97 (0.85 to 1.07) |
| the other 27 in `bench/workflows`, as a geometric mean | | 0.92 (0.89 to 0.95) | 0.91 (0.90 to 0.92) |
| of those, `sprees` | 46.7 | 1.07 (0.87 to 1.17) | 0.95 (0.80 to 1.06) |
| `ledger` | 11.1 | 1.04 (0.77 to 1.20) | 0.93 (0.85 to 1.14) |
| `percentile` | 3.2 | 0.94 (0.89 to 1.04) | **1.14** (0.93 to 1.26) |

The aim of 0.4 is **not met**: the unseen six gained 5%, and the profiled six 15%. "None slower" is not shown either. Besides `percentile`, seven of the 27 have medians from 1.01 to 1.08,
and each range includes 1. Two profiles of `percentile` on a Xeon showed no cause. The floors, the Numba program and the memory were not measured again, as those workflows hardly moved.

## What each change gains

Processor seconds of single whole runs on a busy Xeon, so a difference under a tenth is noise. A probe has 2 million claims and 20 iterations; a named workflow has 10 million.

| change | measured on | before | after |
| --- | --- | --- | --- |
| A constant key of any type is one run | a sweep over float parameters, on 10 million | 14.3 | 3.0 |
| A prepared shard can descend | a running sum by `amount DESC` in each region | 7.3 | 1.8 |
| A running sum of floats over few peers is taken over their groups | a Cox model's risk sets | 5.8 | 1.7 |
| Decimals are rounded and cast as integers | three sums of money | 4.9 | 2.0 |
| `arg_min` in layers; `avg`; the best of integers | one probe each | 8.5; 3.2; 1.3 | 2.5; 1.7; 1.0 |
| A window over sorted rows needs no table of keys, keeps its partitions as bitmaps, and shifts whole columns | `echoes` | 9.2 | 5.5 |
| A running `min` needs no tree | a CUSUM for each provider, with the change above | 2.4 | 1.8 |
| Up to four sums of a group share a cache line | `clipping`, scattering and cutting | 4.8 | 2.8 |
| The rows of numbered groups are counted once | `clipping`, counting | 1.0 | under 0.15 |
| A constant is no digit of a key's code | `clipping`, its conditional `count(DISTINCT)` | 1.3 | under 0.15 |
| Categories are sorted by their uses, and not by their sizes alone | `retention`; `huber` | 3.2; 6.3 | 2.9; 5.9 |
| Rows are clustered for sums of fixed floats too | trimmed moments, on 10 million | 8.6 | 6.7 |
| The library's functions get their arguments by size, so that their branches are guessed | `sin`, `cos` and `atan` | 3.5 | 2.7 |

In nanoseconds for a value, with AVX2: `exp` went from 3.4 to 2.7, and `ln` from 4.2 to 3.4. A strip of usual values skips the special cases, and products that are exact anyway are fused.
The old and the new code gave the same bits for 30 million arguments of each function, at each level. Parquet's NULL levels are now read as bits, which saved three TPC-DS queries 0 to 8%.

## What failed

- **A branch in `exp` put six eighths of the accumulator in memory**, for every step, with AVX2. Those functions are now out of line there, and none of it is. Ten plain steps take 1.7 ns instead of 2.0.
- **Smaller pieces of layers**, to fit the cache, took 11 to 14% longer. Larger ones saved 3 to 9%, and were kept.
- **Sorting categories by uses alone cost `logistic` 10%**, as its few labelled rows were spread over all batches. A fixed filter now comes first.
- Not fetching ahead what has just been computed changed nothing. Nor did sorting by categories that leave no runs.

## What is left

In nanoseconds for a row, where a plain loop takes 3 to 10:

- A correlated subquery over a small state table, 300. It is grouped by the outer values, where layers would do.
- A running sum over one fixed order without partitions, 150. Its range buckets are chosen after hoisting, so the rows are shuffled and sorted in each iteration.
- `lead` over each row's pairs, 180; a join with a condition that is then grouped by row, 75; `power` of a negative number, 100.
- In the TPC queries the operators are a small part. The largest items are Snappy, digests, the kernel and decoding.
  One pass over the 42 gave 1.26 of DuckDB's time (worst 3.3), with an incremental build on a busy host, so no gain shows. Before these changes, such a pass over all 121 gave 1.49 (worst 7.6).
