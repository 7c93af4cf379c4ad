# The failing row

A run over millions of claims failed with ``step `ratios`: Divide by zero error``, and left its owner to find the claim.

## The options

Only the last was built.

1. **Search afterwards**, by a preview of the failed iteration. That needs no change to the engine, but the preview meets the same error, and it costs an iteration after the run has ended.
2. **Quote the row at the result**, where the error is raised. That is the wrong row: an error may have come through a sum, a window or a join from any other.
3. **Quote every column where the error arises.** A column that the workflow does not need may not be pinned, and damage in it would then fail a run that should go on.
4. **Quote the columns that the run needs there anyway.** These are what the expression reads, and what later steps use, which nearly always includes the key.

## How

In [the plan that tracks errors](errors-as-values.md), every message is born in an `ErrorOf`. A last pass wraps each in an `InRow`, with up to six columns that the expression reads and the first six others
that are needed (`optimizer/src/rewrite/errors/failing_row.rs`). A message that has a row keeps it, so the first operator's wins. The first plan is untouched, so a run without errors pays nothing.

`InRow` is apart from `ErrorOf` so that a fixed expression still leaves the loop when its row has a column of the state. For a batch without errors it reads none of its columns.

The row is part of the message, so it goes only [where the run's rows may](errors-are-data.md). The summary is made from the text before it; otherwise a column named `forecast` could turn its cause into a failed cast.

## What it does not do

A step that only sums `a / b` needs no key, so its message has `a` and `b` alone. Those are enough for a `WHERE`. A sum that overflows has no single row.

Of several failing rows the message quotes whichever is met first. To choose the least, the run would have to finish the iteration, which [was a hundred times as slow](errors-as-values.md#wrong-guesses).
The simulator had compared whole messages, as all rows of its failing workflow gave the same one. It now leaves out the two values in which those rows differ, and still compares the state that is quoted.
