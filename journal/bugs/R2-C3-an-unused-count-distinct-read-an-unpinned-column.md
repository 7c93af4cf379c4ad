# R2-C3: A `count(DISTINCT x)` that nothing read called a sound file damaged

**State:** fixed. **Against:** P5, P14, P168.

**Found by** the round's opening check of the core.

**How it showed.** The run failed with "it refers to bytes of a column that was left out of the run", if its files had 1 MiB or more. In
smaller files, damage in `x` failed the run, although no result needed that column.

**Cause.** What is pinned came from the workflow as written, and what is scanned from the rewritten graph. Only a convention kept the two
equal, and `split-distinct-aggregates` broke it, by making `x` a key.

**Fix.** A scan reads only the `readable_columns`, which are those that are pinned (`optimizer/src/cut/scan.rs`). Any other reaches no result,
so NULL stands in for it, whichever rule has asked for it.

**Test.** `tests/test_pinned_columns.py::test_the_argument_of_a_distinct_call_that_reaches_no_result_is_not_read`.

**Cost.** One more walk over the graph for each plan.
