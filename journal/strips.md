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
