# A stage as one program, in machine code

After [the strips](strips.md), loops that can skip no row took 2 to 7 times as long as C. On 10 million claims, vector kernels were 60 to 77% of `kmeans`,
`mixture`, `segments` and `choice`. A claim's features were loaded and cast once for each centre, each operator wrote its pairs out, and each batch compiled its formulas anew.

## The roofline

These loops are bound by vector instructions. On the shared Xeon that all figures here are from, one of 512 bits costs 0.039 ns a row, which is about one a cycle.
A division costs 0.8 ns, `exp` is 50 instructions, and a term of an exact sum was 7, or 10 to 13 if its terms span more than 36 binary digits.
So `lags` cannot go below 4.7 ns (122 instructions), and the strips had it at 6.6. `mixture` needs about 600 instructions, or 23 ns, and had 47.
**Machine code cannot gain much on one model that is already in strips. The gain is in what is no longer computed.**

## The options

| option | for | against |
| --- | --- | --- |
| Keep the lazy formulas, and cache machine code by their shape | No second lowering of SQL. | Each batch still builds the graph, and eight centres would build eight. A deferred column cannot fail, so integers stay out. |
| Compile the plan before any row | Simple to cache. | The code depends on widths, NULLs and the size of the state, which only a batch shows. |
| **Trace the operators with the first batch** | Joins, texts and rules stay with the ordinary code, as steps of a recipe. The operators are the fallback. | Two ways to compute each function. Random tests compare them. |

- **Integers are held as floats,** which is exact below 2^51. AVX2 has no multiplication, least or conversion of 64-bit integers. Ranges are computed from the columns' bounds,
  once for a batch, so no row is tested for an overflow.
- **Masks are vectors,** so there is one allocator. With AVX-512 the latest is also in the registers for masks.
- **The machine code calls nothing.** `exp` and its like are Rust kernels over a tile, between two loops of the program. Sums read tiles too. So each is written once, for all back ends.
- **A guard fails a whole batch.** Sums wait until their batch has passed, so nothing need be undone.

## What each step gains

Processor seconds of a whole run on 10 million claims, with 4 workers on 4 cores. **Each figure is one run on a busy host, where runs of one binary differ by 15%.** All digests were equal.
Both columns are one binary, with and without regions. It had most crates at a low level of optimization, which makes allocation dear, and so flatters the programs.

| | without | with | ratio | | | without | with | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `kmeans` | 8.1 | 3.6 | 0.44 | | `balance` | 8.9 | 7.2 | 0.80 |
| `segments` | 19.2 | 9.2 | 0.48 | | `counts` | 6.9 | 5.5 | 0.80 |
| `fuzzy` | 17.7 | 9.3 | 0.52 | | `lags` | 8.7 | 7.1 | 0.81 |
| `choice` | 24.5 | 15.0 | 0.61 | | `tariff` | 8.5 | 7.4 | 0.87 |
| `mixture` | 19.4 | 12.4 | 0.64 | | `credibility` | 6.3 | 5.5 | 0.88 |
| `bayes` | 13.8 | 9.9 | 0.72 | | `factors`; `raking` | 14.0; 7.0 | 12.9; 6.3 | 0.91 |
| `component` | 13.7 | 9.9 | 0.72 | | `severity` | 11.3 | 10.4 | 0.93 |
| `huber` | 9.0 | 6.6 | 0.73 | | `clipping` | 16.6 | 16.0 | 0.96 |
| `logistic` | 12.0 | 8.9 | 0.74 | | `echoes` | 9.5 | 9.3 | 0.98 |

The fully optimized build from before took 7.1 s for `kmeans`, 14.4 for `segments`, 12.1 for `fuzzy`, 17.4 for `choice` and 16.6 for `mixture`, so those gains are real.
**For a single model they may not be.** Two fully optimized builds, the later without the last step below, took one turn each: `kmeans` 7.8 and 3.3 s, `logistic` 9.3 and 8.0,
`severity` 8.4 and **9.0**, `component` 7.2 and **8.0**. Profiles agree: the strips added a term while it was in a register, and a program stores it in a tile first.
The aims of 0.45 in the mean, and of 1.5 times C, are missed.

| step | where | before | after |
| --- | --- | --- | --- |
| Unrolling, in machine code | `kmeans`; `mixture`, whole | 7.1; 16.6 | 4.3; 12.4 |
| Division by a parameter's reciprocal | `segments`; `mixture`, the machine code | 4.2; 4.3 | 3.1; 3.3 |
| Asking for rows into the second cache, and not the first | `lags`, the machine code | 1.2 | 1.0 |
| A sum's last step is rounded both up and down, and its usual path is a function of its own | `severity`; `mixture`, all kernels | 3.7; 4.9 | 3.4; 3.7 |

Not measured alone: `tanh` and `power` in vectors, a variance from pairs of floats (big integers were 1.2 s of `clipping`), and sums that read stored terms in place.
`power` keeps its bits: it bounds its error, and asks the library where that leaves a doubt. `tanh` has new last bits. `exp` and `ln` have the old ones.

A loop over `(cents - cap) * 1.15`, which computes in decimals, took 3.4 s before, and 3.3 s with `1.15e0`. In a program they take 3.0 and 3.5 s. Exact constants cost nothing.

The [loops in Numba](../bench/peers/loops/README.md) take 4.1 processor seconds for `kmeans`, 6.3 for `mixture`, 9.6 for `factors` and 10.1 for `clipping`. Only `kmeans` is ahead of its peer.

## What failed

- **Unrolling alone left `mixture` and `segments` bound by the divider:** 12 and 18 divisions a claim, and 14 ns in the machine code. The guess had been that it would overlap with the rest.
  A division by a parameter is now a reciprocal with a correction, and a guard on the dividends' sizes. A region that fails that guard is compiled again with true divisions.
- **Integers alone gain nothing.** A program has 8 lanes where the kernels have 32 or 64: `scorecard` took 1.09 of the time, `retention` 0.93, `calibrate` and `mean_score` 1.00.
  So a region needs a float, a decimal or an unrolled join.
- **The processor's flag for inexact results** would bring a term down to 4 instructions. Clearing and reading it costs more: 0.60 ns a term in tiles of 256, against 0.27.
- **Tiles of 512 or 1,024 rows** make the machine code 1.4 and 1.7 times slower in `lags`, as reading memory then overlaps with nothing. With 128, starting the sums costs as much as that saves.
- **Asking for the next tile a few lines before each kernel and sum** took 0.3 s from the machine code, and cost 0.5 s.
- **Four vectors a turn** were no quicker than two.

## What is left

[A later pass](fewer-instructions.md) did some of this.

- **`exp` with fused multiply-adds** would take about 30 instructions, or 22 with a table. That is a tenth of many loops. It changes last bits, and so every digest of a model.
- **Layers, bands, strips and `fast/` are all still there.** They take what a program declines: a small join with a key, NULLs or ties in its order, over 128 rows of state,
  integers alone, and batches that fail a guard. A join with a key could be unrolled by positions. Integers need lanes of 16 and 32 bits.
- Sums for many groups are scattered after the program, at about 2 ns a term. They are the largest item of `clipping` and `factors`.
- An unrolled join still needs its claims shuffled and sorted by their id, to know that each is a group of its own. So its memory should be as before; that was not measured.
- A filter ends a region, rules are evaluated outside it, and `sin`, `atan` and their kin still go one value at a time.
- Without machine code, on this processor held to its baseline, `mixture` takes 0.8 of the strips' time, and `lags` **1.15**. No other processor was tried.
