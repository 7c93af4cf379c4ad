# C3: A query crashes once another run has cached one of its wide columns

**State:** open. **Against:** P8.

**How it showed.** A workflow that finishes on a fresh cluster crashes and is paused on one that has cached one of its
columns. 32,000 claims each have a scan of 70 kB, in row groups of 400. A query over `scan` and `claim_id` finishes on a
fresh cluster. If another analyst's query has read `scan` alone before, the same query is paused with "the work on its
rows crashed", and so it is after `baton resume`, for as long as the column stays in the cache. With somewhat smaller
values there is no panic, but the worker makes a second copy of the whole column, outside its memory budget.

**Cause.** crates/runtime/src/executor/scan.rs. `Scan::read_source` joins the source's batches of the narrow column up
to 31,744 rows, going by that column's bytes alone. `take_rows` then calls `Column::concat` on as many rows of the
cached column, whatever their size. Over 2 GiB of bytes or 2^31 list items, that panics
(crates/columns/src/column/concat.rs, `arrays`). The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/caches/cached-wide-column-crashes-a-later-run.py`, which is expected to fail:
`scripts/known-bugs C3`. The settings are the defaults. The test needs about 5 GB of memory, and the input file has 400
kB.
