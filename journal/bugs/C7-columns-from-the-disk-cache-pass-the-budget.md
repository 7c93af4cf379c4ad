# C7: Memory is not counted for columns from the cache on disk

**State:** fixed. **Against:** P75.

**How it showed.** A query that stays within the memory budget on a fresh cluster takes several times the budget once
its columns are on disk. A file has 4 million claims and 48 columns of rates that seldom change, so it is small and is
one split. Eight runs each sum six of the columns, and the worker writes those to its disk. A ninth run sums all of
them. On a fresh cluster that run reads batch by batch, within `--memory 512MiB`. On the used one the worker's peak is
over three times the budget. Under a real limit it would be killed, and again after its restart, as the files are still
there.

**Cause.** crates/runtime/src/executor/scan.rs. `open` reads the whole cache file of every column of the split, and
`Scan::begin` decodes all of them, before the first batch. None of that is counted or claimed. One file is limited to a
twelfth of the memory (memory/cache/files.rs), but a split may have any number of columns, and the disk cache may hold
four times the memory.

**Fix.** A column's file is read only if it fits in memory that nothing else needs, and is counted until its scan ends
(`Memory::read_column`). Otherwise the column comes from the source. Its batches are decoded one by one, as their rows
are due. If a run lacks room all the same, it goes on without cached columns, as in
[H31](H31-hoisted-join-pauses-a-small-run.md). The peak of the case above is now 394 MiB, where it was 1,641, and is 351
on a fresh cluster.

**Test.** `tests/hostile/test_used_cache.py::test_many_columns_on_disk_are_not_all_read_at_once`

**Cost.** A worker whose memory is full reads columns from the source although they are on its disk. Not measured.
