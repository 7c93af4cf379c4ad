# Loops in which every row matters

`calibrate` is quick because it [skips](settled-rows.md) 98% of its rows. A regression, a mixture or a clustering can skip none.
At fc3fce1 an iteration of `kmeans` took 373 ns for a claim, and one of `calibrate` about 3. This entry tells what was done about
that. [journal/measurements.md](measurements.md#loops-in-which-every-row-matters) has the result: about half the time on unseen workflows,
where the aim was 0.4. [A second pass](strips.md) followed.

## The floors

Five loops were written by hand in C, without exchanges or saving. They showed that layout, sums and plans matter more than a
compiler, so none was built: the engine stays an interpreter, over fewer rows at a time.

Processor nanoseconds for a claim and an iteration, on 10 million claims and 5 cores of a Xeon with AVX-512, at a load of 70 to 95 on its 32.
Each is the median of three turns. Baton's is a whole run less a run of one iteration. **Every aim was missed.**

| | C | Baton | times | aim |
| --- | --- | --- | --- | --- |
| `logistic` | 3.7 | 15.7 | 4.2 | 2 |
| `bayes` | 8.1 | 35 | 4.3 | 2 |
| `kmeans` | 9.9 | 73 | 7.4 | 3 |
| `mean_score` | 2.8 | 15.5 | 5.6 | 1.5 |
| `rings` | 3.6 | 9.8 | 2.7 | 1.5 |

## What was built

- **Tiles.** A batch of floats is a quarter of a megabyte, and each step of a model wrote one. Now a step gives a formula, and all
  steps run over 1,024 rows at a time. A look-up whose key has long runs is a constant for the tile.
- **Sums together.** An aggregate cuts each tile of each sum into two integers a term, which wait until they might overflow. No term is written out.
- **Layers.** A claim's pairs with eight centres were sorted or hashed, to find the best or the total. Now the join gives all first matches,
  then all second ones, and a vector instruction serves eight claims. An aggregate that is joined back to such pairs becomes a window.
- **Categories.** A prepared table that is not sharded is sorted, 250,000 rows at a time, by the small keys that the loop adds up floats by.
- **Narrow features.** The table keeps `line_items`, and not `line_items / 3.0 - 1`.
- **Division by a constant** is a multiplication and three fused multiply-adds, which give the very bits of a division.
  `exp` and `ln` take two passes, because one long chain of steps left the processor waiting. And cheap arithmetic on a small
  integer is no longer looked up by its value, which cost more than it saved.

None changes a bit of an answer. Two binaries, fc3fce1 and this one, gave the same digests for all 68 workflows that both can run,
and `tests/test_layers.py` compares twelve wordings with the plain kernels.

## What each gains alone

One binary with a switch for each, on an AMD EPYC with AVX2. Processor seconds of a whole run on 10 million claims, the median of three.
Four runs shared the machine, with 8 cores each, so **a difference under 10% is noise**, and one under 20% for `component`.

| | all on | no layers | no categories | no narrow features | plain division | no prefetching | lazy projections |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `segments` | 25.2 | **90.2** | 23.7 | 23.4 | 23.9 | 23.4 | **32.8** |
| `mixture` | 23.5 | **115.7** | 23.6 | 23.4 | 23.1 | 24.1 | **31.2** |
| `kmeans` | 9.2 | **41.6** | 9.8 | 9.9 | 9.7 | 9.2 | **10.4** |
| `raking` | 7.1 | 6.8 | **10.9** | 7.0 | 7.0 | 6.7 | 7.1 |
| `logistic` | 14.9 | 15.3 | **18.6** | 14.3 | 14.9 | 14.0 | 15.2 |
| `bayes` | 16.8 | 17.1 | **20.9** | 16.8 | 16.2 | 16.3 | 17.5 |
| `severity` | 13.5 | 13.6 | 13.5 | 13.4 | 13.2 | 13.4 | 13.4 |
| `component` | 11.2 | 12.7 | 13.3 | 12.8 | 13.1 | 12.2 | 11.3 |

Tiles and the sums have no switch. `severity` and `component` have neither layers nor categories, and take 0.66 and 0.83 of fc3fce1's time.
Narrow features save memory and no time. Prefetching shows no gain on this processor, and no quiet Xeon was at hand to try it on.

The kernels alone, in nanoseconds a value on the Xeon: a division by a constant 0.84 and now 0.32, and `exp` 2.6 and now 1.8.
On the EPYC the division shows no gain in a whole run.

## What failed

- **Narrow features made planning slower.** Like hoisting, they take each part down through the projections until it gets stuck, and it grows on the way.
  Checking 16 layers of 160 columns had taken 11 s of processor time, and then passed the limit of 15 s. Which columns get stuck is now found once, from the
  bottom up, and that check takes 1.5 s of wall time instead of 5.6 s.
- **Lazy projections**, so that a whole stage is one loop over tiles. The guess was that reading memory would then overlap with
  the sums. It gained nothing, and loops with layers took up to a third longer. A projection writes its results out.
- **Prefetching a little before each step**, in place of a whole tile at once, changed nothing.
- **`exp` of 16 to 32 values at once**, as arrays, took 3.9 to 5.7 ns. With 64 it was as quick as two passes, which are simpler.
- **A tile's greatest exponent and its sum in one pass** took 0.26 ns a term against 0.29, and was left out.

The code of the first two is in [a patch](every-row-lazy-projections.patch) for commit 52e6c71.

## What is left

- Reading and preparing take 1.6 to 2.7 s, so a run of 7 s cannot gain much more from its loop.
- Each step still loads and stores every value, where the C keeps it in a register. Only compiled code would mend that.
- Layers need the claims sharded and sorted by their id, although each claim is a group of its own. That shuffle is probably why `kmeans` still needs so much memory.
- A column is computed for all layers, also if only the best layer's is read.
- A sum of fixed terms is added again in each version, unless its aggregate has many groups.
- Nothing was done for integers, so `mean_score` and `rings` are as before. A step that needs every row still stops its neighbours from skipping.
- A run that is short of memory has no layers. A window may then hold all pairs of a shard, and the run is planned again with the join.
