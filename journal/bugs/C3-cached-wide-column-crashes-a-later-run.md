# C3: A query crashes once another run has cached one of its wide columns

**State:** fixed. **Against:** P8.

**How it showed.** A workflow that finishes on a fresh cluster crashes and is paused on one that has cached one of its
columns. 32,000 claims each have a scan of 70 kB, in row groups of 400. A query over `scan` and `claim_id` finishes on a
fresh cluster. If another analyst's query has read `scan` alone before, the same query is paused with "the work on its
rows crashed", and so it is after `baton resume`, for as long as the column stays in the cache. With somewhat smaller
values there is no panic, but the worker makes a second copy of the whole column, outside its memory budget.

**Cause.** crates/runtime/src/executor/scan.rs. `Scan::read_source` joins the source's batches of the narrow column up
to 31,744 rows, going by that column's bytes alone. `take_rows` then calls `Column::concat` on as many rows of the
cached column, whatever their size. Over 2 GiB of bytes or 2^31 list items, that panics
(crates/columns/src/column/concat.rs, `arrays`).

**Fix.** A scan sizes the next rows of its cached columns before it takes them
(crates/runtime/src/executor/scan/cached.rs). If they have over 32 MiB together, it stops at the end of a cached batch,
which copies nothing, and keeps the rest of the source's batch for later.

**Test.** `tests/hostile/test_used_cache.py::test_a_wide_cached_column_is_not_joined_to_match_a_narrow_one`

**Cost.** Not measured. Wide rows come in smaller batches.
