# S14: the cache keeps rows after their run and their input are deleted (K21)

**State:** open.

**Found by:** the round's opening check of security.

**How it showed.** Restricted names were still in the workers' `cache/` folders 45 s after the only run that had read them was deleted.

**Cause.** An entry is named by its contents and belongs to no run, so only a lack of room removes it.

**Fix.** None has been attempted yet. An entry could note the runs that have used it, and go with the last.

**Test.** `tests/test_open_leaks.py::test_cached_rows_leave_the_disks_with_the_last_run_that_used_them`, expected to fail.

**Cost.** None so far.
