# A stage as one program, in machine code

After [the strips](strips.md), loops that can skip no row took 2 to 7 times as long as C. On 10 million claims, vector kernels were 60 to 77% of `kmeans`,
`mixture`, `segments` and `choice`. A claim's features were loaded and cast once for each centre, each operator wrote its pairs out, and each batch compiled its formulas anew.

## The roofline

These loops are bound by vector instructions. On the shared Xeon that all figures here are from, one of 512 bits costs 0.039 ns a row, which is about one a cycle.
A division costs 0.8 ns, `exp` is 50 instructions, and a term of an exact sum is 7, or 10 to 13 if its terms span more than 36 binary digits.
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

## What failed

- **Unrolling alone left `mixture` and `segments` bound by the divider:** 12 and 18 divisions a claim, and 14 ns in the machine code. The guess had been that it would overlap with the rest.
  A division by a parameter is now a reciprocal with a correction, and a guard on the dividends' sizes. A region that fails that guard is compiled again with true divisions.
- **Integers alone gain nothing.** A program has 8 lanes where the kernels have 32 or 64: `scorecard` took 1.09 of the time, `retention` 0.93, `calibrate` and `mean_score` 1.00.
  So a region needs a float, a decimal or an unrolled join.
- **The processor's flag for inexact results** would bring a term down to 4 instructions. Clearing and reading it costs more: 0.60 ns a term in tiles of 256, against 0.27.
  Rounding the last step both up and down takes 6 instructions and 0.22 ns, but only with AVX-512, and was left out.
- **Tiles of 512 or 1,024 rows** make the machine code 1.4 and 1.7 times slower in `lags`, as reading memory then overlaps with nothing. With 128, starting the sums costs as much as that saves.
- **Asking for the next tile a few lines before each kernel and sum** took 0.3 s from the machine code, and cost 0.5 s.
- **Four vectors a turn** were no quicker than two.
