# Fewer instructions for each row

With [vector programs](vector-programs.md), unseen loops took [0.81](whole-runs.md) of b5b3acb8's processor time, for an aim of 0.45. This pass takes 0.84 of that, so **the aim is missed**.
All figures are from a shared Xeon with two to four times as much work as cores, where runs of one binary differ by 15%. It was held to AVX2 unless it says otherwise. No AMD processor was tried.

## Where the time went

Per cent of the samples of one whole, fully optimized run on 10 million claims, with three workers. Symbols were sorted into kinds by their names.
*Run sums* are exact sums of long runs, and *other sums* are scattered or of short runs. *The kernel* is mostly sockets, copies from files and clearing pages. *The rest* has no item above 2%, and includes the set-up of each batch.

| | seconds | programs | run sums | exp, ln | other sums | integer kernels | reading | sorting | hashing, joins | copies | allocation | kernel | rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `balance` | 8.3 | 27 | 27 | 18 | 0 | 0 | 4 | 1 | 0 | 4 | 3 | 8 | 8 |
| `choice` | 19.9 | 25 | 17 | 39 | 0 | 0 | 3 | 1 | 1 | 3 | 2 | 4 | 6 |
| `clipping` | 16.4 | 14 | 0 | 0 | 41 | 0 | 3 | 0 | 6 | 8 | 5 | 6 | 17 |
| `component` | 8.7 | 41 | 25 | 0 | 1 | 0 | 5 | 1 | 2 | 6 | 3 | 7 | 9 |
| `counts` | 5.3 | 23 | 20 | 22 | 1 | 0 | 4 | 1 | 2 | 5 | 4 | 7 | 11 |
| `credibility` | 5.3 | 13 | 15 | 1 | 28 | 0 | 5 | 1 | 1 | 7 | 5 | 7 | 17 |
| `echoes` | 8.5 | 20 | 7 | 8 | 9 | 0 | 6 | 11 | 2 | 14 | 4 | 6 | 13 |
| `factors` | 13.2 | 13 | 5 | 0 | 36 | 0 | 4 | 1 | 10 | 7 | 4 | 6 | 14 |
| `fuzzy` | 9.7 | 40 | 32 | 0 | 0 | 0 | 4 | 1 | 1 | 5 | 2 | 6 | 7 |
| `huber` | 5.9 | 17 | 24 | 0 | 23 | 0 | 4 | 1 | 1 | 7 | 4 | 6 | 13 |
| `lags` | 6.9 | 28 | 28 | 19 | 1 | 0 | 5 | 0 | 0 | 2 | 3 | 6 | 8 |
| `mixture` | 13.9 | 33 | 28 | 22 | 0 | 0 | 2 | 1 | 1 | 3 | 2 | 4 | 5 |
| `raking` | 5.3 | 20 | 39 | 0 | 0 | 0 | 6 | 1 | 3 | 6 | 7 | 6 | 12 |
| `retention` | 2.9 | 0 | 0 | 0 | 12 | 15 | 13 | 2 | 5 | 16 | 6 | 10 | 20 |
| `scorecard` | 4.0 | 0 | 0 | 0 | 7 | 16 | 9 | 1 | 5 | 18 | 8 | 11 | 25 |
| `segments` | 11.8 | 48 | 0 | 0 | 19 | 0 | 4 | 1 | 1 | 5 | 4 | 7 | 11 |
| `severity` | 10.7 | 25 | 28 | 26 | 0 | 0 | 4 | 0 | 1 | 1 | 2 | 6 | 6 |
| `tariff` | 6.8 | 16 | 19 | 0 | 23 | 0 | 6 | 1 | 2 | 7 | 6 | 8 | 12 |
| `bayes` | 11.3 | 22 | 34 | 12 | 0 | 0 | 5 | 0 | 1 | 5 | 4 | 7 | 10 |
| `kmeans` | 3.6 | 22 | 0 | 0 | 18 | 0 | 9 | 5 | 2 | 12 | 5 | 9 | 18 |
| `logistic` | 9.1 | 40 | 9 | 1 | 0 | 0 | 6 | 1 | 1 | 14 | 6 | 6 | 15 |
| `mean_score` | 11.3 | 0 | 0 | 0 | 2 | 31 | 6 | 1 | 3 | 16 | 12 | 6 | 25 |
| `rings` | 5.4 | 6 | 0 | 0 | 12 | 3 | 5 | 4 | 7 | 20 | 8 | 9 | 25 |
| **mean** | | **21** | **16** | **7** | **10** | **3** | **5** | **2** | **3** | **8** | **5** | **7** | **13** |

## The limits

A core does at most three vector instructions a cycle, which with AVX2 is 0.03 ns for an instruction and a row. Here all of these loops get 0.055 to 0.07, as another thread shares the core.
So only their number counts. Loads, stores and spills are nearly free beside them.

| kind | limit, and how it was counted | before | after |
| --- | --- | --- | --- |
| a term of a long run | 4 instructions to split and add it, if nothing had to be checked | 9, and 0.17 ns of calls | 7.5 |
| `exp` | about 17, with errors of nearly one last bit | 50 | 27 |
| `ln` | about 22, likewise | over 60 | 30 |
| a scattered term | 6 to cut it, and a line of the cache: 0.5 ns from the first, 1.5 from the second | 2.1 to 3 ns | 1.4 to 2.5 ns |
| programs | SQL's own operations, which may not be fused or reordered; 12 GB/s | 1.2 to 2 times those, by their listings | fewer |
| reading and preparing | 0.2 s of Snappy, and 0.1 s to hash and copy the bytes | 0.9 s; 1.8 s with an unrolled join | unchanged |

## What each change gains

Seconds of samples in the part that is named, from single profiles, unless it says otherwise.

| change | where | before | after |
| --- | --- | --- | --- |
| A sum bounds its terms by their squares, and watches their least exponent in 32 bits | `lags` in C, ns a row, two turns | 7.4; 6.8 | 6.5; 6.0 |
| The same, with one call for all sums of a tile | `lags`, run sums | 1.9 | 1.5 |
| The same, and what several aggregates add up is added once; extremes in vectors | `raking`, run sums | 2.1 | 0.9 |
| `exp` with fused multiply-adds | `lags`; `mixture`, the kernel | 1.3; 3.0 | 0.9; 2.3 |
| Terms are checked while they are cut, and short runs are read off the lanes' running totals | `clipping`; `segments`, other sums | 5.9; 2.1 | 4.4; 1.5 |
| Tables of 8 rows in AVX2's registers, shortcuts for masks, tiles as operands, guards on inputs | `segments`; `raking`, machine code | 5.4; 0.9 | 3.3; 0.4 |
| A loop with a long chain is cut in two (`vector/chains.rs`) | `fuzzy`; `mixture`, machine code over sums | 1.58; 1.65 | 1.43; 1.61 |
| Programs take layers, and **formulas and strips are deleted** | `mixture`; `kmeans` with a model for each channel, whole runs on 2 million claims | 5.7; 6.3 | 4.5; 4.0 |
| A join with a key is unrolled | the same two, over the start's time | 0.71; 0.61 | 0.71; 0.45 |
| No program for integers behind a join that turns out not to be unrolled | `rings`, machine code | 0.28 | none is made |
@MORE@
Not measured alone: `ln`, the sums of `stddev` and `corr` within a program, and widening group numbers a step at a time.
`exp` is the nearest float for 98.9% of arguments, and `ln` for 99.8%. Their bits are the same at every level, as the baseline calls a function for each fused step.
**That is a loss on x86 without AVX2:** held to its baseline, `lags` on 2 million claims takes 9.8 s and took 4.6, and `counts` 7.5 and 3.2. A processor that lacks the instruction altogether will be slower still.

## Whole runs

Processor seconds on 10 million claims, two workers on one core, three turns. Both builds had the crates that touch no rows at little or no optimization, which adds about a second to each.
Digests change only with `exp` and logarithms.

| | before | after | ratio of medians | digest |
| --- | --- | --- | --- | --- |
| `balance` | 9.7 8.0 8.7 | 6.2 6.1 7.0 | 0.71 | new |
| `choice` | 20.6 20.2 22.2 | 14.9 16.0 17.0 | 0.78 | new |
| `clipping` | 21.2 20.0 24.3 | 19.4 23.5 20.3 | 0.96 | the same |
| `component` | 11.4 15.0 12.1 | 10.7 10.8 9.8 | 0.88 | the same |
| `counts` | 5.1 5.1 5.2 | 4.4 4.3 4.2 | 0.85 | the same |
| `credibility` | 5.2 5.5 6.2 | 3.4 4.2 4.6 | 0.76 | new |
| `echoes` | 10.7 11.7 11.5 | 10.1 10.0 7.9 | 0.87 | new |
| `factors` | 19.0 18.5 19.6 | 16.5 19.6 16.9 | 0.89 | new |
| `fuzzy` | 11.6 12.2 12.0 | 10.0 11.2 10.7 | 0.89 | the same |
| `huber` | 5.8 6.8 6.7 | 4.5 5.7 5.6 | 0.84 | the same |
| `lags` | 7.3 7.3 7.6 | 6.1 6.8 5.4 | 0.83 | new |
| `mixture` | 16.6 16.4 18.0 | 13.4 14.1 15.2 | 0.85 | the same |
| `raking` | 5.9 6.2 5.8 | 4.4 4.2 4.2 | 0.71 | the same |
| `retention` | 3.3 3.9 4.0 | 3.4 4.0 4.0 | 1.03 | the same |
| `scorecard` | 4.5 5.3 5.7 | 5.3 5.6 5.5 | 1.04 | the same |
| `segments` | 13.8 14.3 14.9 | 10.5 11.1 11.3 | 0.77 | the same |
| `severity` | 12.9 13.1 12.9 | 10.5 10.6 10.0 | 0.81 | new |
| `tariff` | 8.1 8.7 7.3 | 6.0 6.7 5.3 | 0.74 | the same |

The geometric mean is 0.84. With AVX-512 it was 0.91 over six of them, in single runs on 2 million claims.
`retention` and `calibrate` had seemed 7 to 11% slower than at b5b3acb8. Profiles of both, from before this pass, gave 0.98 and 1.02, with the same parts. `rings` gave 1.14, of which the program above was 0.06.

## What failed, and wrong guesses

- **Sums and `exp` inside the machine code.** One fused loop for `lags`, in C, took 7.7 ns a row, and the same steps as loops over tiles 5.6 to 6.5. Its chain is longer than the processor looks ahead. So it was not built.
- Tiles of 64 and 128 rows won in C by a tenth, and lost or tied in Baton. Padding between tiles, and spreading the prefetches over the sums, gained nothing that could be measured.
- `exp` was not bound by latency: one to eight registers at a time, two polynomials side by side and two passes all took 2.0 to 2.5 ns.
- [Asking for the values of a large gather or scatter 64 rows ahead](fewer-instructions-prefetch.patch) gains a quarter in C. In `rings` with 3 million providers the two took 0.64 and 0.68 s with it, and 0.62 and 0.64 s without.
  Its tables fit this processor's last cache, so try it again on a fleet.
- Guarding a dividend's inputs in its place is stricter, so where the dividend is itself an input it failed for nothing. A test found that.
- Strips were thought to be needed for layers. Programs are quicker there too.

## What stands in the way

- **Two fifths of a typical run are now outside the loop's arithmetic,** in parts of 1 to 5% each. Were programs, sums and `exp` to run at twice today's speed, the mean would be about 0.5.
- **Exactness costs 3.5 of a term's 7.5 instructions.** Splitting a term by a mask and reading the processor's flag for inexact results would take 4, for terms within 22 binary digits. Clearing that flag costs 85 ns on this processor, and an unknown time on others.
- **An unrolled join still shuffles and sorts its claims:** 1.1 of the 1.8 s before the loop of `mixture`, and its memory. The plan would have to learn that the id is unique, from ascending splits whose ranges do not meet.
- **Many groups miss the cache.** `factors` scatters over 1.7 MB beside 1.3 MB of terms, and each lane makes and merges all its groups in each version. With 12 workers in place of 3 it takes 8 s more.
- `component` reads 48 bytes a row, as its features have statistics in them and so are not kept narrow. `severity` adds up five fixed terms again in each version.
- **A filter still ends a region.** As a mask it would save about 3 ns a row of copying, and run 5 to 10 ns of work for the dropped rows. So it pays only where three quarters pass, which was in one workflow of 23.
- **Layers, bands and `fast/` stay.** Layers take orders with NULLs or ties, and over 128 matches. `fast/` has the integers, in lanes of 8 to 32 bits, where a program has 64.
- The C floors and an iteration on 10,000 claims were not timed again with an optimized build.
