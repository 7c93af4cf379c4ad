# N: Beyond 16,000 runs on one connection, the oldest showed nothing delivered

**State:** fixed. **Against:** P66, P68.

**How it showed.** A run was delivered, and 16,000 newer ones were put into the catalog. Its status went back to version 0, with no reason, and stayed there.
So `status --follow` could never return. No row was lost or doubled.

**Cause.** The sink writer's report has room for 16,000 runs. A run that it lacked was taken to have nothing in the database.

**Fix.** A report that leaves runs out is exactly full. A status asks the database about any run that a full report lacks (`frontend/src/deliveries.rs`).

**Test.** `a_run_that_a_full_report_leaves_out_gets_its_number_from_the_database` in that file. The whole case is
`tests/faults/test_many_deliveries.py::test_the_oldest_run_still_shows_how_far_it_is_delivered`.

**Cost.** While the database cannot be asked, such a run shows version 0 with the reason, and not its last number.

**Attempts that failed.** None.
