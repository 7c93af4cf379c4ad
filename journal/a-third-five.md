# A third five workflows by an independent check

They were written from the manual before any code was read, and again for DuckDB with the fixed part made once. All first drafts were accepted, and all rows equalled DuckDB's. They are now in `bench/workflows`.
These are processor seconds on 3 million claims, on three cores of a busy Xeon, of optimized builds, **before anything was mended**. DuckDB ran once.

| workflow | Baton | b5b3acb8 | ratio of medians | DuckDB |
| --- | --- | --- | --- | --- |
| `bonus`, a bonus-malus scale | 1.67 1.68 1.58 | 1.76 1.77 1.65 | 0.95 | 9.5 |
| `modes`, by mean shift | 5.81 5.57 5.20 | 6.16 6.46 6.20 | 0.90 | 14.2 |
| `polish`, Tukey's median polish | 7.31 8.63 8.34 | 7.43 9.36 7.93 | 1.05 | 9.6 |
| `imputed`, by chained regressions | 4.76 4.41 4.71 | 7.18 6.09 6.16 | 0.76 | 8.8 |
| `fees`, a fee schedule in integers | 1.25 1.19 1.12 | 1.24 1.20 1.20 | 0.99 | 16.8 |

None is slower than DuckDB, but the mean is **0.93** of b5b3acb8's time, for an aim of 0.3.

## Where the time went

To tell what many workflows share from what one needs, 43 loops of one step in everyday wordings were timed too. The dear ones had six causes. Times are in nanoseconds of processor.

| cause | seen in | it took | limit, and how it was counted |
| --- | --- | --- | --- |
| A join with a few matches to a key, such as bands for each type of claim, lists every pair and gathers both sides | `modes`, 6 loops | 5 to 9 a pair | 0.3: two comparisons with constants |
| A quantile by group sorts, numbers and tests every row | `polish`, 2 loops | 55 to 70 a row | 8: a key, a scatter and a selection |
| An exact sum of terms that are far apart, as a Gaussian kernel's are, takes the small ones singly to a big integer | 1 loop | 15 a term | 2.5: `exp`, and a pair of integers added in memory |
| Runs of 128 to 512 rows are summed outside the program, where each statistic adds its own terms | `imputed` | 36 terms a row | 19 different ones |
| A date plus a column of days goes through a calendar | 1 loop | 65 a row | 1 |
| `random_poisson` takes an `exp` for each row, and mispredicts its loop | 1 loop | 60 a row | 10: six rounds of the hash |

## What each change gains

Whole runs of **development builds**, in turns. Those take 1.1 s more outside the loop, and their allocator is not optimized, so they understate each gain. A row is changed by its rule alone. The short loops have 20 iterations.

| change | loop | before | after |
| --- | --- | --- | --- |
| **Each match is a constant for a run of one key** (`join/bands.rs`), and the prepared rows are clustered by that key | `modes` | 8.59 7.77 7.26 | 5.51 5.25 5.04 |
| | six bands a type; as a left join; as `ASOF` | 4.7 5.0; 4.4 4.6; 4.3 3.9 | 2.7 2.8; 2.1 2.4; 2.0 2.1 |
| | a sum for each of six layers a type | 5.7 5.2 | 2.3 2.2 |
| **Quantiles are selected** (`window/quantiles.rs`) | `polish` | 11.1 12.4 11.7 | 6.9 8.1 8.5 |
| | quartiles of 512 groups | 6.7 7.1 | 3.3 3.4 |
| **Terms that fit no anchors go to bins by exponent** (`simd/bins.rs`) | a kernel density at ten points | 13.4 12.7 | 4.6 4.5 |
| **A program adds up runs from 128 rows on** | `imputed` | 6.50 6.51 6.24 | 5.70 5.82 5.52 |
| Dates are moved by whole days as integers | a sum by the month of payment | 5.5 5.5 | 2.1 2.0 |
| A Poisson draw has the first chances of its batch's mean | a bootstrap | 5.7 5.8 | 3.7 3.5 |
| none applies | `bonus`; `fees` | 2.66 2.69 2.64; 2.40 2.45 2.06 | 2.59 2.75 2.64; 2.50 2.52 2.33 |

All 96 workflows of `examples/` and `bench/` keep their digests. In single runs on a million claims, none of the others moved by more than the noise of 15%.

**Selection changes no plan.** An aggregate that gathers its values would have needed its own spilling and its own answer to a hot key, which the window has. So the window looks at its readers.
If they only ask whether a place is above some bound, it finds the value at each bound, and gives a place to the rows that have it. All peers get one, so `min` still chooses between the zeros.

**The bands existed,** for a join without a key. The plan only had to expect several matches, so that it clusters the rows. The estimates take every column of a state table to be unique, so that is read off its `start`.

## What failed, and wrong guesses

- **Selection in groups of ten.** The median of each policy took 4.5 to 5.7 s in single runs, with an insertion sort or by counting lesser values in vectors, and 5.0 before. A group costs about 350 ns of loops. Below 24 rows it is sorted as before.
- Stretches four times as long, for longer runs, did nothing for `imputed`: 5.46 against 5.39 s. Runs from 128 rows on changed none of 13 other loops over floats.
- **`exp` without fused multiply-adds stays twice as slow as at b5b3acb8.** To keep its bits, a quick estimate would have to prove how the fused steps round. Those miss the nearest float for 1.1% of arguments, so a safe margin would leave a large share in doubt. That was reasoned, and not tried.

## What stands in the way

- **`bonus` and `fees` have no large part.** Reading and preparing are a third of each, which is already 0.3 of b5b3acb8's time. In the rest no function has over 9% of the samples.
- `modes` still tests 900 million pairs, of which it keeps 83 million. With each type's claims sorted, it would need 192 searches and totals from a tree. No layout lets a small table probe a large one that stays where it is.
- Bands do not serve pairs that a streaming aggregate groups by policy, at 11 ns a pair, or a correlated subquery over them, whose right join takes 60 ns a row.
- **One exact tie in `row_number() OVER (PARTITION BY claim_id ORDER BY distance)` makes the run shuffle `notes`.** Two matches of one claim agree in all its columns, but the plan does not know that. It took 1.6 s before the loop and 354 MiB.
- Small terms that are scattered over many groups still go singly to big integers: 3.7 s against 1.4 for like terms. A slope and an intercept by provider each add up their own terms.
- `random_normal` and `erf` take 70 and 50 ns a row in a library, whose bits they must keep.
