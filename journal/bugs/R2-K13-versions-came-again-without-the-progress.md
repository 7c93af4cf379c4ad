# K13: Every version came again once a run's progress was removed

**State:** fixed, as far as the database shows anything.

**Found by.** The project's own documents admitted it.

**How it showed.** A run's row was deleted from `baton_progress`, and a table without a key got all its rows twice.

**Cause.** No row meant that nothing had been delivered.

**Fix.** Before a run gets a row, its tables are searched for its uid. If they have rows, the receipt puts the progress back. Without that, delivery
waits and gives the row to insert.

**Test.** `tests/test_delivery_histories.py::test_no_version_comes_again_after_the_runs_progress_was_removed`.
The case `true` of `test_the_receipt_stands_in_for_the_progress_of_a_queue_that_was_worked_off` is expected to fail.

**Cost.** One query of each table before a run's first delivery, which is a scan if `_uid` has no index.

**No fix is possible** for the rest. A database with neither progress nor visible rows is exactly one that was restored from before the run, which
must get all again. And PostgreSQL answers alike for a row that a trigger has dropped and one that it has put elsewhere, so to send it again would
double the second and never end for the first. Those rows are counted in the status, and `run` and Python warn of them.
