# Kernels for processors without AVX-512

The kernels had been tuned on a Xeon with AVX-512. On an AMD EPYC with only AVX2, [three turns](strips.md#on-an-idle-machine-without-avx-512) gave `rings` 1.14 of fc3fce1's
processor time, and `calibrate` 1.04.

**No cause was found, and the loss did not come back.** Profiles of both builds, taken at the same moment on the Xeon with `BATON_SIMD=avx2`, had the same
kernels with about the same times. On the EPYC, 30 runs of each in a random order gave 1.00 and 0.98. Runs of one binary differ by 30% there, so three were too few.

The profiles did show that look-ups in small tables and dense filters went a row at a time without AVX-512, and that integers took needless passes at every level.
Those were mended. No bit of an answer changes: `columns/src/tests/fetching.rs` compares each level with plain indexing.

## The result

Whole, cold runs on 10 million claims of a new seed, with 4 workers on 8 cores of an otherwise idle EPYC virtual machine. Three builds took six turns, in a random order,
and gave equal digests. A turn of `rings` or `calibrate` is the median of five runs. A ratio is that of processor times within a turn: the median, and the range.

| workflow | fc3fce1, seconds | before, over fc3fce1 | c24c021d, over fc3fce1 |
| --- | --- | --- | --- |
| `rings` | 4.7 | 1.00 (0.94 to 1.05) | 0.90 (0.89 to 0.94) |
| `calibrate` | 4.6 | 0.98 (0.96 to 1.10) | 0.91 (0.86 to 0.98) |
| `logistic` | 14.9 | 0.65 (0.60 to 0.81) | 0.69 (0.59 to 0.84) |
| `kmeans` | 37.3 | 0.23 (0.20 to 0.27) | 0.22 (0.19 to 0.26) |
| `choice` | 76.1 | 0.35 (0.31 to 0.42) | 0.36 (0.28 to 0.38) |
| `clipping` | 26.3 | 0.73 (0.61 to 0.78) | 0.67 (0.58 to 0.77) |
| `counts` | 13.3 | 0.48 (0.41 to 0.54) | 0.44 (0.41 to 0.50) |
| `echoes` | 10.9 | 0.84 (0.75 to 0.97) | 0.85 (0.76 to 0.90) |
| `retention` | 3.9 | 0.92 (0.83 to 0.98) | 0.89 (0.84 to 0.91) |
| `scorecard` | 4.8 | 0.87 (0.85 to 0.91) | 0.74 (0.70 to 0.80) |
| the last six, as a geometric mean | | 0.66 (0.62 to 0.68) | 0.61 (0.61 to 0.65) |

The aim for the six is 0.4, and is **not met**. All but `choice` were profiled for this work, so they are no longer unseen. `logistic`, `choice` and `echoes` gained nothing.

Apart from `kmeans` and `bayes`, the 27 workflows in `bench/workflows`, none of which was profiled here, take 0.93 of fc3fce1's time as a geometric mean, in three turns.
Their medians begin at 0.74, and five are above one: **`sprees` 1.08** (1.02 to 1.21), **`ledger` 1.06** (0.94 to 1.09), `percentile` 1.02 (1.02 to 1.05), and `labels` and `referrals` 1.01.
That was not looked into, so "none slower" is not shown.

## What each change gains

These are from a busy Xeon that was held to AVX2. The kernels took turns over 30,720 rows in the cache, and a figure is the median of 800 or more, in nanoseconds for a row.

| kernel | before | after |
| --- | --- | --- |
| A look-up by shuffles: among 12 bytes; 50 values of 16 bits; 50 of 32 | 0.40 | 0.04; 0.14; 0.26 |
| A filter by shuffles that keeps half: of bytes; of 32 bits; of 64 | 0.27; 0.26; 0.38 | 0.09; 0.17; 0.40 |
| The same, if it keeps nine in ten | 0.45; 0.43; 0.47 | 0.09; 0.14; 0.29 |
| The positions of a mask that keeps half; nine in ten | 0.24; 0.39 | 0.15 |
| Bits by their positions | 1.21 | 0.53 |
| Values by their positions, which are clamped in vectors first: 32 bits; 64 | 0.41; 0.52 | 0.39; **0.57** |
| The same, in a sitting in which everything was slower | 0.64; 0.64 | 0.56; 0.62 |
| An integer divided by a constant: 32 bits; 16 | 0.79 | 0.40; 0.21 |
| In a strip, over 1,024 rows: a comparison; a choice | 0.35; 0.41 | 0.26; 0.29 |

The rest are parts of profiles of single runs, in milliseconds.

| change | workflow | before | after |
| --- | --- | --- | --- |
| Values by their positions, which are also fetched ahead | `rings` | 1,050 | 710 |
| A product widens its narrower factor on the way | `rings` | 490 | 240 to 280 |
| Running totals of short runs stay in the nearest cache | `rings` | 590 | 320 |
| Rows go to their groups by the narrow numbers that were kept, eight at a time | `rings` | 610 | 450 |
| Long runs are added up in the narrowest width | `scorecard` | 380 | 90 |
| A weighted sum fetches its terms ahead, which is near the noise | `retention`; `scorecard` | 380; 480 | 330; 440 |

## What failed

- **`exp`, `ln` and `power` out of line.** With 16 registers, the compiler keeps three eighths of a strip's accumulator in memory. Without those steps in the loop,
  eight multiplications took 1.0 ns instead of 1.3, but `exp` took 7 to 15% longer, and sums and `x + a * b` no less.
- **A tile's least and greatest exponent** in 32 bits took 0.34 ns instead of 0.50 with AVX2, but 0.20 instead of 0.14 with AVX-512. Comparing them as floats was no better.
- **The processor's gather** took 0.37 ns against 0.71 on the Xeon. It is left out, because it is known to be slow on many processors that have only AVX2. It was not timed on the EPYC.

## What is left

- The interpreter is 37 to 45% of `logistic` and `counts` with AVX2. A strip has only 32 rows there, so choosing the next instruction costs twice as much for a row.
- `calibrate` has a flat profile. Snappy is the largest item, at 5%, and on a busy host the threads for I/O take a quarter.
- `min` and `max` of runs still compare in 64 bits, and each `avg` of an aggregate counts the rows by itself.
