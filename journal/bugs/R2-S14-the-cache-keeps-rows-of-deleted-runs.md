# S14: the cache kept rows after their run and their input were deleted (K21)

**State:** fixed.

**Found by:** the round's opening check of security.

**How it showed.** Restricted names were still in the workers' `cache/` folders 45 s after the only run that had read them was deleted.

**Cause.** A column's file belonged to no run. And a worker heard only of the deletion of runs whose checkpoints it held, so on a larger fleet
prepared tables stayed too.

**Fix.** Every file belongs to the run that it was written for, and goes with it. A worker follows the deletions of those runs too, also across a
restart.

**Test.** `test_cached_rows_leave_the_disks_with_the_last_run_that_used_them`, and
`tests/faults/test_cache.py::test_a_deleted_run_takes_its_tables_and_columns_off_the_disks`, which replaces one that demanded that the columns stay.

**Cost.** A file goes even if other runs have used it. It is written again when a run next finds the column in memory; otherwise that reads the
source. Each worker reads one record for each run that it writes files for.
