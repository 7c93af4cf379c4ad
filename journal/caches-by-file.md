# Caches by file

**Problem.** Every key had the fingerprint of the whole input. So one new file made all cached columns and prepared rows useless, and sent the run to other workers.

## Names

An input now has a **lineage**: its root, options, schema and table id, which is all that decides what rows a file gives. A split is named by its own files.

- A column is found by the lineage, the split and the column's own bytes.
- A table that is prepared split by split has a second fingerprint, with the lineage in place of the scanned input's contents. The tables that it joins still count whole.
  To find the columns that it depends on, we change each in turn and see whether the fingerprint moves. So there is no second analysis that could disagree with the first.
- What the loop has found out about settled rows goes by that fingerprint too, and takes in the new splits as it did those of a dead worker.
- A run is placed by its largest input's lineage and path. If files are pruned, it goes by the least hash among the others, so two subsets meet as often as they overlap.

The schema is in the lineage, so an added column makes the cache cold once. Without it we would have to prove, for each format, that one column's values do not depend on the others.

## Cuts

The same files must also become the same splits. Their size followed from the input's size, and small files were packed greedily from the first.

| option | after an append | for another subset |
| --- | --- | --- |
| One split for each file | exact | exact; but 100,000 lanes, and batches of 20 rows |
| Greedy packing | the last split is read again | every split differs |
| Boundaries by hashes of the paths | the last few are read again | only the edges differ, if both runs want the same size; sizes vary by a factor of two or more |
| **Cut as the caches have it, and pack the rest** | exact | only the edges differ |

A split's key has its first and last file, and its number of files or pieces. Workers report their keys anyway. It is only a hint, as any cut gives every row once.
This replaced the vote on one size for the whole input. A Delta table's files have random names, so they are packed by age.

## What it exposed

A worker took all that it had of an input as being in use, as soon as it joined an epoch. By lineage that would be every subset of the lake: nothing would ever be
least recently used, and a rewritten table's old rows would stay in memory beside the new. It now waits for its work, and claims only those splits.

## Subsets

Prepared rows have their filter in their name, so at first two subsets shared only columns and fetched matches. But after pruning by partitions, that filter is true of every row that is left.
It is now dropped from the graph (`filters/redundant.rs`): a condition goes if its negation would prune all remaining partitions. So "the last 30 days" prepares one day each morning.
The dry run keeps the filter, as forks and the queue must still tell the subsets apart. A filter on any other column stays in the name.

Shuffled and aggregated tables go by the whole input.

[After an append of 1%](measurements.md#lakes-forks-and-sweeps) a run takes 1.06 times a warm one. Both still hash the 2.4 GB that they could read, unless the input is a table with a log.
