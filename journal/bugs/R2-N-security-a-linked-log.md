# A linked log, or an empty table, escaped a later restriction

**State:** fixed.

**Found by:** the review of the fix for S4.

**How it showed.** A Delta table's `_delta_log`, or an empty Delta table, was a link into a folder that was later restricted. An outsider could not
submit the workflow again, but still read the run.

**Cause.** Only the real places of data files were noted.

**Fix.** The places of a table's folder and of its log are among the run's sources too, as the worker that takes the submission sees them.

**Test.** `tests/test_real_sources.py::test_a_run_is_restricted_with_the_place_of_its_tables_log`.

**Cost.** A few system calls for each table.
