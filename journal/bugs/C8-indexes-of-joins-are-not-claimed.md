# C8: Memory is not counted for the indexes of joins

**State:** fixed. **Against:** P75, P77.

**How it showed.** Fifty joins with one state table of 14 MB, each by another key, kill a worker. Each join builds an
index of its own over the state table, with its own reordered copy of the rows, and each version does so again. None of
that is claimed, so the run is not paused. With --memory 512MiB, 20 such joins take a worker to 1.6 GiB, and 50 kill it.
Indexes also pile up across runs on a cached table: after 70 runs with different keys, idle workers with 512 MiB had
over 1 GiB each.

**Cause.** crates/operators/src/part.rs, `Part::index_unless`, keeps every index for as long as the part lives, and
`Part::bytes` is "without any index". `Join` (crates/operators/src/join/mod.rs) has no `held_bytes`, and
`Stored::loading_bytes` in crates/runtime/src/memory/spill_buffer.rs is 0 for a table that is in memory.

**Fix.** An index is now charged to the run that builds it, by [the general count of memory](../counting-memory.md), so
a run whose indexes do not fit is paused. When an epoch ends, each cached table keeps only the two indexes that were
used last.

**Test.** `tests/hostile/cases/memory/indexes_of_many_joins.yaml`, and
`tests/test_memory.py::test_the_indexes_of_many_runs_do_not_pile_up_on_a_cached_table`.

**Cost.** A later run that joins a cached table by more than two keys builds the other indexes again, and so may a run
beside one that ends. Not measured. The run with 50 joins is paused, and does not finish: one lane needs all its indexes
at once.
