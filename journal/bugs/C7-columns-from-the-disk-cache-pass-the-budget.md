# C7: Memory is not counted for columns from the cache on disk

**State:** open. **Against:** P75.

**How it showed.** A query that stays within the memory budget on a fresh cluster takes several times the budget once
its columns are on disk. A file has 4 million claims and 48 columns of rates that seldom change, so it is small and is
one split. Eight runs each sum six of the columns, and the worker writes those to its disk. A ninth run sums all of
them. On a fresh cluster that run reads batch by batch, within `--memory 512MiB`. On the used one the worker's peak is
over three times the budget. Under a real limit it would be killed, and again after its restart, as the files are still
there.

**Cause.** crates/runtime/src/executor/scan.rs. `open` reads the whole cache file of every column of the split, and
`Scan::begin` decodes all of them, before the first batch. None of that is counted or claimed. One file is limited to a
twelfth of the memory (memory/cache/files.rs), but a split may have any number of columns, and the disk cache may hold
four times the memory. The cause comes from reading the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/caches/columns-from-the-disk-cache-pass-the-budget.py`, which is expected to fail:
`scripts/known-bugs C7`. The settings are the defaults.
