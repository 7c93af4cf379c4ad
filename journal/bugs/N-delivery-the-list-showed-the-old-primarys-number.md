# N: After a failover, the list of runs claimed versions that the table lacked

**State:** fixed. **Against:** P66.

**How it showed.** Three versions of a run had been delivered. A replica that had none then took the primary's place. For some seconds
the list of runs and the run's status said "version 3", with no reason.

**Cause.** [Only the status of a run that had ended](N-delivery-a-delete-just-after-a-failover.md) was confirmed by a new session. The others
showed the sink writer's last report, whose session may be 5 s old.

**Fix.** Every status and list has its numbers confirmed, by one question for each connection (`frontend/src/deliveries.rs`). If the answer takes
over 2 s, the last number is shown with a reason. Only the status that would end a follower waits longer.

**Test.** `tests/test_postgres.py::test_nor_is_its_number_shown_in_the_list_or_for_a_run_that_is_going`.

**Cost.** A login for each status or list that has a delivered run, [at most five a second](N-delivery-statuses-flooded-the-database.md). Such an
answer takes up to 0.2 s and a login longer, and up to 2 s while the database is slow or has just fallen silent. A database whose logins take
over 2 s always gets the reason `the database is slow to confirm what it has`, though delivery goes on.

**Attempts that failed.** None.
