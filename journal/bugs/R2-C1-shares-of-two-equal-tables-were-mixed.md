# R2-C1: A second run lost and doubled rows of a folder that was named twice

**State:** fixed. **Against:** P5, P8.

**Found by** the round's opening check of the core.

**How it showed.** A workflow named one folder as two inputs, and appended a small table to each. Its second run on a cluster
counted 3,752,777 rows for 3,504,780, with no fault. It depended on timing.

**Cause.** The two unions were two scattered tables with one fingerprint, and each scan stole splits in its own way. A worker kept its
share of whichever ended last there. Builds were told apart only by their epoch, so the next run took those shares for one table.

**Fix.** A build is named by its epoch and its table (`runtime/src/executor/fill.rs`). Shares are put together only if all come from one.

**Test.** `tests/test_pinned_columns.py::test_shares_of_equal_tables_that_were_scattered_apart_are_not_mixed`. Without the fix it needs
luck to fail, and failed in each of four tries.

**Cost.** Such twins are often built again, from cached columns. No other table is affected. To keep no shares at all would have been
less code, but each pause and amendment would then build every such table again.
