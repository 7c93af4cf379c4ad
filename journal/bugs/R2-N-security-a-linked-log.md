# A linked log, or an empty table, escapes a later restriction

**State:** open.

**Found by:** the review of the fix for S4.

**How it showed.** A Delta table's `_delta_log`, or an empty Delta table, was a link into a folder that was later restricted. An outsider could not
submit the workflow again, but still read the run.

**Cause.** `Cleared::add` notes only the real places of data files.

**Fix.** None was tried. The survey would have to give the real place of the log too.

**Test.** `tests/test_real_sources.py::test_a_run_is_restricted_with_the_place_of_its_tables_log`, a strict xfail.

**Cost.** Such a run goes on showing the columns and partition values that came from the log.
