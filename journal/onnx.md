# ONNX

## The problem

An analyst with a scikit-learn pipeline, a CatBoost model or an isolation forest was refused. All of those export to ONNX. Its runtime
cannot be embedded: its matrix products and its `exp` differ by processor and by batch, and a run's output may not.

## What the exporters write

About fifty exports of skl2onnx 1.21 and CatBoost 1.2.10 were listed before any code was written. The list of kinds is short, and that of operators is not.
The same logistic regression is one `LinearClassifier` for floats and fifteen nodes for doubles. An isolation forest has 27 nodes for each tree: the tree gives
a leaf's id, two encoders look it up, and arithmetic follows. Half of all nodes only move columns. So recognising patterns would break with each release of an exporter.

## The options

| | why not |
| --- | --- |
| an interpreter of tensors | It copies for each `Gather` and `Concat`, makes every one-hot column, and can mix rows, so that a result would depend on its batch. |
| SQL expressions | A layer of 256 by 256 is 65,536 products for the planner. |
| **a formula for each element of one row** | Chosen. |

The compiler runs the graph on formulas. Moving elements costs nothing, and an operator along the rows' axis cannot be written, so it is refused. Three general rules replace the patterns:

- A function of a table is a table. A single tree and an encoder are tables, so an isolation forest's arithmetic ends in its leaves, and their sum is one forest.
- A one-hot column is the pair of a place and a code. A tree splits on the place, and a layer with 48 or more such columns looks up a weight.
- A bias and a ReLU that alone read a layer's output join it.

None of these was timed by itself. Each step is rounded as the file's type says, or a tree after a scaler would take another way at a threshold. Trees add in their order, in floats.
In a check of 21 further exports, 15 had ONNX Runtime's very bits, among them regressions on amounts near 100,000. The worst, a network with such outputs, differed by 1.6e-6 of the value.

Products use fused multiply-adds, in the order of the inputs. Those are defined to the bit, and without them a layer could reach only half of ONNX Runtime's speed. A processor that lacks them is slow and right.

The file is read by a hundred lines of our own and not by `prost`, whose structs would let an empty node of two bytes take over a hundred. One budget of 2^24 numbers bounds all work.

## Where it differs from ONNX Runtime

- CatBoost with `boost_from_average` writes a base value for each of two classes. ONNX Runtime 1.32 adds the second's base to the first's sum: 0.722 where CatBoost says 0.145. Baton follows the specification, which agrees with CatBoost.
- A NULL that an operator refuses gives NULL. The runtime has no NULL.
- NaN becomes NULL. It would sort first in a descending order, and a claim with a missing amount would top the queue.
- It reads classifiers of doubles with a `ZipMap`, which skl2onnx writes and the runtime refuses.

An independent check ran eleven pipelines of its own, with missing values and unknown categories, and found them within 1.2e-7 of the runtime. It found one wrong answer, in which Baton agreed with the runtime:
a `CatBoostRegressor` with the Poisson or Tweedie loss exports the logarithm of what its `predict` gives, and we first thought that the file does not say so. It does: CatBoost's `params` are among its metadata. Applying `exp` would differ from the runtime in silence, as leaving it out does from CatBoost. So a call of such a model is refused unless it is inside `exp`.

## Rows that a model refuses

At first `predict` could not fail, so that the optimizer might move it, and a refused row got NULL. That was wrong: scikit-learn's default `OneHotEncoder()` refuses unknown categories,
and `WHERE risk > cutoff` dropped 137 of 1,500 rows of a check without a word. Now four things are errors: an unknown category under `zeros=0`, NaN at a `Binarizer`,
a position beyond a `Gather`'s list, and an integer `Div` by zero.

- Only a model with such a check can fail. Its functions are called `strict_predict[...]`, which the optimizer does not know, and so treats as any that can fail. Other models have the same steps and plans as before.
- Bounds on each value drop the checks that must hold, as for a clipped position or an imputed number. Where the bounds cannot tell, the check stays.
- A refused row still gets NaN, and only rows with NaN are run again for the cause. The features in the message are found by walking the steps backwards. If one of them is NULL, that check gives NULL, and any other still counts.
- For an unknown category of `OrdinalEncoder(handle_unknown="error")` the runtime gives -1. We first thought that the file cannot be told from one with `unknown_value=-1`, but only that one has the default written out.
  So a `LabelEncoder` without one refuses too. That includes `unknown_value=0`, which the exporter drops. Categories that are doubles are exported as a binary search, with the same bytes for both settings.

CatBoost's export has one wide input and no names, so swapped arguments were accepted. Python now adds an object's names to the file's metadata. A saved file has them nowhere, also not among its `params`, and goes by position.

## Speed

Nanoseconds of processor time for a row of 20 floats, from three turns of `bench/onnx_models.py` on two cores of a busy Xeon. The runtime has one thread, batches of 4,096 rows and no `ZipMap`.
The build had only `models` fully optimized, which counts against Baton in all but the last column. That column is `Forest::scores` alone, at another moment.

| model | cold run | runtime, with reading | a further iteration | runtime's `run` | the program alone |
| --- | --- | --- | --- | --- | --- |
| scaler and logistic | **925-1,042** | 231-265 | **129-168** | 120-142 | 19-24 |
| network of 100, ReLU | **1,048-1,145** | 472-496 | 242-263 | 340-361 | 93-109 |
| the same, tanh | **1,220-1,255** | 485-500 | 333-339 | 353-370 | 160-201 |
| network of 256 and 256 | **3,514-3,787** | 2,232-2,396 | 1,765-1,890 | 2,041-2,209 | 1,516-1,941 |
| 100 boosted trees | 2,695-2,731 | 5,779-6,053 | 875-989 | 5,557-5,829 | 718-737 |
| CatBoost, 300 trees | 3,105-3,281 | 15,904-16,395 | 1,283-1,328 | 15,604-16,083 | 1,030-1,172 |
| random forest, 16 MB | 19,897-21,054 | 27,738-28,602 | 9,362-9,672 | 23,065-24,256 | 8,272-10,153 |
| isolation forest | 5,304-5,733 | 27,994-30,482 | 1,131-1,176 | 25,701-28,200 | 883-942 |

Trees meet the aim of twice the runtime's speed, but for the random forest's cold run. Linear models and networks miss it: an iteration spends over 100 ns a row outside the program, and a cold run also starts its processes and pins its input.

## What failed

- **Sets of bits for every forest** were ruled out by counting: they cost something for each node, and a random forest has thousands to a tree. There the rows walk, a level at a time, and those that are done drop out.
- **Guess: the walk waits for the addresses of its own stores.** Two passes, one to step and one to drop rows, took 9,116 ns a row against 9,234. The same change to the search of thresholds took 732 against 688. Both were taken back.
- **A program as ordinary stored structs.** Every process that passes a submission on decoded and encoded 190,000 splits with their field names. In a build with those crates not optimized, that was most of a cold run of the random forest. It is now one string of bytes, which only a process that predicts unpacks.
- **A benchmark with `x + 0 * $iteration`** gave the random forest 2,500 ns, which was less than the program takes alone. Runs of 5 and of 9 iterations cost no more than one of 2, so scores were being reused. The feature now really changes.

## What stands in the way

- A walk takes about 5 ns a level, for some 30 instructions with their bounds checks. Gathers of 16 rows at once might take a third of that. They were not tried.
- The wide network does 71,000 multiply-adds in 1,420 ns at best, or 50 a nanosecond. Two units of 16 lanes at 2.5 GHz could do 80, on a core that is not shared. ONNX Runtime is near the same limit, so twice its speed is out of reach with floats.
- For boosted trees, the search of each value among its feature's thresholds takes three times as long as the trees (709 samples against 244).
- A `REAL` column is cast to `DOUBLE` for the call, and back in the program. That is as dear as a linear model itself (24 ns a row for 20 features).
- A cold run of a small model is the reading of its input: hashing the file to pin it was 19% of the samples, and the model under 10%.
