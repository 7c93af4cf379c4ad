# K13: Every version came again once a run's progress was removed

**State:** fixed.

**Found by.** The project's own documents admitted it.

**How it showed.** A run's row was deleted from `baton_progress`, and a table without a key got all its rows twice.

**Cause.** No row meant that nothing had been delivered.

**Fix.** Before a run gets a row, its tables are searched for its uid. If they have rows, the receipt puts the progress back. Without that, delivery
waits and gives the row to insert.

**Test.** `tests/test_delivery_histories.py::test_no_version_comes_again_after_the_runs_progress_was_removed`.
`tests/test_delivery_waits.py::test_a_database_that_has_lost_every_trace_of_a_run_gets_nothing_without_an_order`.

**Cost.** One query of each table before a run's first delivery, which is a scan if `_uid` has no index.

A database with neither progress nor visible rows is exactly one that was restored from before the run. That was first taken to rule out a fix, but
[waiting is right for both](../lost-marks-and-misleading-outcomes.md).

**Left.** PostgreSQL answers alike for a row that a trigger has dropped and one that it has put elsewhere, so to send it again would
double the second and never end for the first. Those rows are counted in the status, and `run` and Python warn of them.
