# A partition's folder shadowed its files' own column

**State:** fixed.

**Found by** a reading of the fix for [midnights in their own folders](R2-N-lake-midnights-in-their-own-folders-were-refused.md), and the third independent check of the inputs and clients.

**How it showed.** In `filed=2026-01/` or `filed=20260102/`, the files' timestamps `filed` became a text or a number. Under `filed=2026-01-02/`, a filter on times with a zone gave no row for one.
An upgraded run over such a day's folder failed.

**Cause.** The folder's value was held against the file's only for a day and a timestamp, and only by a reader that decoded the column. By then pruning had believed the folder.

**Fix.** One rule for every type, in `source/files/shadowed.rs`: a file that has its partition's column may have no other value in it. The survey compares all files, before any is pruned,
and a workflow or a fork that reads or filters a column that differs is refused. Another spelling, as `01` for 1, and a NULL are no difference. A declaration chooses the folder only
with `VARCHAR`. With any other type the values are compared as that, so `DATE` takes times in their own day's folder. The cases for days in the reader and in pruning are gone.

A later batch has no survey, so its reader compares, and fails the iteration. The pins of editions 1 and 2 do not show a difference, so each epoch, fork and scratch run of theirs compares the files, also the pruned ones (`edition/partitions.rs`).
If a column that it reads differs, the run pauses and the others are refused. A replay is exempt. A file that the comparing machine cannot see, and of which the run has no copy, shows nothing.

**Failed attempt.** At first the folder's own type chose it too. The review showed that `filed: DATE` then put every claim of `filed=2024-01-01/` on the first of the month. It also found `007` and `1,5` refused under `x=7/` and `x=1.5/`.

**Not taken.** Letting the file's column come first. Programs that mean the folder would get other rows in silence, and a stored run does not show whether it is one of them.

**Test.** `tests/lake/test_shadowed_columns.py`, `tests/faults/test_upgraded_tables.py::test_files_that_differ_from_their_folders_fail_no_upgraded_run` and the two after it.

**Cost.** If the files have a partition's column, a submission opens each once more. It decodes that column unless statistics show that it agrees, so it reads CSV files twice. [One short run](../what-the-fixes-cost.md) took 7.6 times as long.
A folder such as `provider=St_Mary` over `St. Mary` needs a declaration. Each epoch of an earlier release's run opens one file of a partitioned input, or all if they have the column.
