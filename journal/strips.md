# Formulas and sums in registers

After [the first pass](every-row.md), unseen loops took 0.53 of fc3fce1's processor time, where the aim was 0.4. Their profiles were flat: a dozen
kernels, each of which loaded and stored a tile of 8 KB, so that a model of twenty steps ran from the second-level cache. Each projection
wrote its results out, and a sum read its terms twice. `lags` needs about 8 vector cycles for a claim, and took 24 ns.

## The options

| option | for | against |
| --- | --- | --- |
| Smaller tiles | No new code. | Tried in the first pass: starting each kernel costs more than the cache saves. |
| Generated machine code | No cost for an instruction. | An assembler for each processor, and executable memory in a worker. Cranelift has only 128-bit vectors. |
| **An interpreter whose accumulator is eight registers** | One piece of Rust for AVX-512, AVX2 and other processors. | Choosing the next instruction takes 6 to 16% of its time. That is about all that generated code could save. |

A **strip** is those 64 rows. The formulas that are read together are compiled for each batch, since each batch may store its columns differently.
Nanoseconds for a value, in the first-level cache of a Xeon at 2.6 GHz, the best of 100 tries:

| | AVX-512 | AVX2 | portable |
| --- | --- | --- | --- |
| an addition or a multiplication | 0.05 | 0.11 | 0.28 |
| a division by a constant; by a column | 0.23; 0.77 | 0.44; 0.74 | 0.74 |
| `exp`; `ln`; `power` | 1.4; 2.1; 3.7 | 2.5; 3.2; 5.7 | 8.0; 5.9; 11 |
| a term of an exact sum | 0.23 | 0.39 | 1.5 |

## The result

Processor seconds of a whole run on 10 million claims, with 4 workers on 4 cores of a busy Xeon with AVX-512. A figure is the median of three turns,
with its range. Both builds gave the same digests. The first six were written without sight of the changes, and were not read before they were timed.

| workflow | fc3fce1 | now | ratio |
| --- | --- | --- | --- |
| `choice` | 73.1 (63.8 to 80.8) | 16.8 (16.4 to 17.1) | 0.23 |
| `clipping` | 23.1 (22.1 to 33.9) | 15.7 (15.6 to 16.5) | 0.68 |
| `counts` | 10.8 (9.4 to 11.7) | 4.4 (3.1 to 4.7) | 0.41 |
| `echoes` | 8.8 (8.0 to 11.7) | 7.2 (6.4 to 8.4) | 0.82 |
| `retention` | 2.9 (2.3 to 3.6) | 3.1 (2.4 to 3.2) | **1.07** |
| `scorecard` | 4.1 (3.1 to 4.1) | 3.8 (3.8 to 4.3) | 0.93 |
| **these six**, as a geometric mean; the aim of 0.4 is **not met** | | | **0.61** |
| the six that had given 0.53, and have now been tuned on; one turn | | | 0.33 (0.18 to 0.56) |
| `logistic` | 11.4 (8.6 to 13.7) | 4.8 (4.6 to 7.8) | 0.42 |
| `bayes` | 14.5 (14.3 to 18.9) | 6.1 (5.3 to 8.6) | 0.42 |
| `kmeans` | 32.0 (24.7 to 35.4) | 5.5 (4.0 to 6.3) | 0.17 |
| `mean_score` | 9.8 (6.6 to 11.5) | 6.8 (6.1 to 8.9) | 0.69 |
| `rings` | 3.3 (2.9 to 4.9) | 3.6 (3.0 to 4.8) | **1.09** |
| `calibrate` | 3.2 (2.5 to 4.0) | 3.0 (2.5 to 3.6) | 0.94 |

The wrong guess was that unseen loops would again be mostly arithmetic on floats. `retention` and `scorecard` are in integers, `echoes` has a window
for each policy, and the largest item in `clipping` is sums for thousands of groups.

The floors, in nanoseconds for a claim and an iteration, [measured as before](every-row.md#the-floors):

| | C | Baton | times | aim |
| --- | --- | --- | --- | --- |
| `logistic` | 2.9 | 5.8 | 2.0 | 2 |
| `bayes` | 6.1 | 12.8 | **2.1** | 2 |
| `kmeans` | 6.6 | 44 | **6.6** | 3 |
| `mean_score` | 1.2 | 6.5 | **5.5** | 1.5 |
| `rings` | 2.5 | 5.7 | **2.3** | 1.5 |

From 10 to 40 million claims, in one turn, the sum of the workers' peak sizes grows by 38 bytes a claim for `logistic`, and by 30 for `kmeans` (108 before).
At 40 million it is 52 and 44 bytes a claim in all. There `calibrate` takes 9.5 processor seconds (9.3 to 10.2), and the Numba program 10.1 (10.1 to 16.8).
That is **0.94**, and 0.65 by wall time, where the aim is half.

## What each change gains

There are no switches, so these are the parts of profiles that a change removed: processor seconds of single runs on 10 million claims.
The host was busy, and the same run varied by up to half.

| change | workflow | before | after |
| --- | --- | --- | --- |
| Strips, with projections left to their readers | `lags`; `component`, whole | 13.5; 11.7 | 5.9; 6.6 |
| Equal steps of two operators are computed once, such as `exp(z)` | `lags`, the interpreter | 3.8 | 2.7 |
| A condition as a key has runs | `balance`, taking rows to groups | 4.9 | under 0.2 |
| Rows are clustered for sums of integers too | a scorecard in integers, whole | 6.0 | 3.7 |
| A join remembers its matches in a state whose keys stay | `factors`, hashing texts | 0.9 | 0.3 |
| A constant divisor is prepared once, and a short one needs no correction | `segments`, dividing | 3.6 | 1.7 |
| `power` no longer underflows in the rows that it leaves to the library | a Tweedie model with `power(r, 3)`, whole | 70 | 26 |
| A quantile [settles its range buckets](sorting-less.md) | a median of 20 million, whole | 2.7 | 1.3 |

Not measured alone: batches in layers of up to four times the usual rows, a third anchor for sums of probabilities, and computing a short formula
only for the best layer. None of it changes a bit: `columns/src/tests/formulas.rs` compares every instruction at each level with plain arithmetic.

## What failed

- **`exp` in two halves of four registers**, to spare 51 spills, took 1.8 ns instead of 1.5.
- **Narrow features behind a cross join.** Moving them into each expression stopped at the window, so the table kept both the integers and the floats.
  `kmeans` took 10.8 s instead of 8.9. They are now computed by one projection ahead of the join.
- **A division by a constant was hardly quicker than the divider** while each strip tested for zeros. A reciprocal that is rounded down keeps their sign by itself.
- Lazy projections had failed in the first pass. They pay only now that a step costs less than writing its result.

## What is left

- Reading, pinning and preparing are 1.5 to 2 s of a run of 4 to 6 s.
- Sums for thousands of groups have a table each. With four sums of a group in one cache line, a trial in C took 1.8 ns a row instead of 5.2. That is under a tenth of `factors`, and was not built.
- Integers still have a kernel for each step. `mean_score` and `rings` have flat profiles.
- A step that needs every row still stops its neighbours from skipping. In `mean_score` they share the score, which is most of the work, so little would be saved there.
- Layers still need the claims shuffled and sorted by their id, and sums of fixed terms in few groups are added again in each version.
- `tanh`, and `power` of a negative number, go one value at a time, as their bits are the library's. They were 40 to 50% of two trial workflows.
- The portable path has not been timed on a processor that needs it. On this one its `exp` takes up to three times as long as with AVX2.

## On an idle machine without AVX-512

07ae7480 and fc3fce1 took three turns on 8 cores of an AMD EPYC, with 4 workers and 10 million claims of a new seed. Their digests were equal. These are whole, cold runs.

| workflow | processor seconds, old and new | ratio (range) | ratio of wall time |
| --- | --- | --- | --- |
| calibrate | 4.91, 5.12 | 1.04 (0.98 to 1.09) | 1.05 |
| logistic | 13.35, 10.87 | 0.81 (0.81 to 0.83) | 0.86 |
| kmeans | 32.00, 8.55 | 0.27 (0.26 to 0.27) | 0.30 |
| rings | 4.12, 4.68 | 1.14 (1.08 to 1.20) | 1.16 |
| choice | 72.97, 22.43 | 0.31 (0.28 to 0.33) | 0.33 |
| clipping | 27.36, 19.56 | 0.71 (0.70 to 0.74) | 0.75 |
| counts | 11.11, 5.83 | 0.52 (0.48 to 0.53) | 0.60 |
| echoes | 10.42, 8.81 | 0.85 (0.85 to 0.87) | 0.89 |
| retention | 3.69, 3.42 | 0.93 (0.92 to 0.94) | 0.90 |
| scorecard | 4.89, 4.40 | 0.90 (0.87 to 0.95) | 0.91 |
| the last six, as a geometric mean | | 0.66 (0.65 to 0.67) | 0.69 |

`rings` seemed slower beyond the noise, but [more runs did not bear that out](narrow-vectors.md). `logistic` gains far less than on the Xeon, on which it was tuned. The narrower vectors are the likely cause, but that was not tested.
