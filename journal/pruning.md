# Pruning

**Problem.** A filter for 30 days of five years decoded every row, and pinning hashed every file before that. Skipping row groups in the scan
[had been rejected](join-ordering.md#why-no-row-group-is-skipped): the plan would decide whether damage is noticed. So pruning must happen once, at submission, and before the hashing.
But the filters are known only once the workflow is compiled, and compiling needs the inputs' columns.

## The order of a submission

| option | verdict |
| --- | --- |
| Pin as before, compile, and then prune | Saves the scan, which is half of the bytes. |
| Guess the columns from one footer, compile for the filters alone, and pin by those | One more compilation for every submission, also without a filter. A column that only some files have spoils the guess. |
| Put the filter into each split, and skip row groups as they are read | No footers at submission. But the filter becomes part of the cache's key, and the planner and the queue do not learn the true size. |
| **Survey the footers unhashed, compile, prune, and hash what is left** | Chosen. A second dry run follows only if rows were pruned. |

This only swaps two steps, so no footer is read more often than before. It also ended the guessing of columns from the workflow's text, and the second pin after a `*`.
Machines that share their storage vote once. Those with copies vote again, on what is really read.

What is read before the hashing is not vouched for. A reader checks the columns in any case, and a partly pruned file has the digest of the footer that was judged.
CSV files are still hashed first, because a reader trusts where the survey has found their records.

## From the graph to ranges

The conditions are taken from the graph as it is written, from the results downwards (`submission/filters/`). The optimizer's push-down would have found most, but its
rules can be switched off, and it may add errors. Several readers of a node give an `OR`. There is no `NOT` in the result, so dropping any part is safe.

`CAST(filed_at AS DATE) = $day` and `id > 20479.5` compare a function of the column. To invert each cast by hand would repeat every rule of rounding, scale and zone.
We search for the two ends with the run's own evaluator, 32 probes at a time. Only the list of increasing functions is written by hand.

| trap | rule |
| --- | --- |
| NaN is the greatest float, and statistics leave it out | A range that holds NaN prunes nothing. |
| `CAST(id AS TINYINT) < 5` fails for large ids | Values outside the range in which the function succeeds are kept, so the run still fails. |
| An error in a key spreads to other rows | No condition passes such a join, window or aggregate. |
| Texts are truncated, and Spark's greatest may be too small | An inexact bound stands for all texts with that prefix. |
| A log has milliseconds, and decimals that went through floats | 1 ms of slack; decimals and floats are left to the footers. |
| Old byte orders, old calendars, INT96, fastparquet's missing times, declared types | Their statistics count for nothing. |
| Deletion vectors count rows from the file's start | Each batch says where in the file it ends. |
| The planner applies the filter's share to rows that are pruned already | The tested columns' ranges become those of what is left. |

A Delta log is read a second time if a filter tests more than partitions. To carry its statistics from the first reading would be 60 MB for 100,000 files, also without a filter.
The footers of the files that are left are sampled: if 256 exclude nothing, no more are read. Otherwise `amount > 0` would cost a request for every file.

## Forks

A pruned file stays in the manifest as it was listed, with its inode and times. A fork whose filter implies its parent's needs no other files. Any other prunes anew, and
hashes what it lacks if that has not been written since. Otherwise it is refused.
