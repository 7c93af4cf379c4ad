# Running LightGBM's and XGBoost's models

500 trees of 63 leaves, turned into SQL by hand, were refused as too large. `predict` has to give the library's own number, on every worker
alike, for as long as a run lasts.

## Who evaluates

| option | verdict |
| --- | --- |
| Link the libraries | Two C++ builds with OpenMP, parsers of users' files inside the worker, and an `exp` that may differ between machines. |
| Compile the trees to `CASE` | 31,000 comparisons for each row, and a plan past its limits. |
| Walk each tree for each row | What the libraries do, so no quicker than they are. Most of it is mispredicted branches. |
| **Sets of rows as bits** | Each distinct split is decided once for 512 rows. A tree is then a few `AND`s for each node, and one lookup for each row. Plain Rust, with no vectors wider than the baseline's. |

Only the last was built. Its cost goes by a tree's nodes and not by its depth, so it loses its lead for trees of thousands of leaves.

## How a run keeps its model

A model is an input whose survey reads the whole file, and leaves the trees in the snapshot. So the allowed roots, the restrictions, the reference
machines, S3, `show` and a fork's `--refresh` all apply with no code of their own, and the file is never read again. The function's name has the
file's digest, so no cache can confuse two models. The price is that the trees travel with the submission, which is why their leaves are limited.

## What the libraries do

Found by comparing with LightGBM 4.7 and XGBoost 3.2, which `tests/test_models.py` does for 34 kinds of model.

- A model that was trained on a data frame has codes in its trees, and the categories elsewhere in its file. To take a column of regions for
  codes would give wrong numbers in silence. So such a feature takes the categories' values.
- LightGBM does not say which list of categories is which feature's. If another feature fits a list as well, the workflow must say.
- XGBoost counts a category's characters and cuts its bytes by that, so `é` is saved as half a character. Those features take only codes.

## What it costs

It takes [0.10 of LightGBM's time and 0.23 of XGBoost's](measurements.md#models-and-statistics). The guess was a few cycles for each row and tree, and the first version took 29 ns.
Three changes brought a whole run from 13 s to 4 s. They were not measured apart.

- Every row was compared with each of thousands of thresholds. Now one binary search places it among its feature's, and a running `OR` gives the rows at or below each.
- The walk branched on each tree's shape, and each leaf touched all the bits of its number. Now a node is one step without a branch, and leaves are numbered in the Gray code, so it touches one.
- The bits became numbers through a table, eight rows at a time. Now they are transposed, 64 at a time.

The trees are now a third of such a run, half of that the searches. Most of the rest is [reading the file](statistics.md#what-it-costs).
