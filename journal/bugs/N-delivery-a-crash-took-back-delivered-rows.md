# N: A crash of the database took back rows that counted as delivered

**State:** fixed. **Against:** P64, P66, P68.

**How it showed.** In two ways. With `synchronous_commit = off`, a run's 12 versions were delivered, `delete` succeeded, and the database
crashed. It came back with 9, so **three versions were lost**. And a sink's table that was `UNLOGGED` was empty after a crash, while the status
said that it had every version. Nothing was delivered again.

**Cause.** The sink writer took a commit for durable, whatever the database's settings and the kind of table.

**Fix.** Its transactions raise `synchronous_commit` from `off` to `local`. Delivery waits, and says why, if a sink's table, one of its
partitions or `baton_progress` is unlogged (`delivery/src/postgres/session.rs`).

**Test.** In `tests/test_postgres.py`: `test_a_crash_takes_no_rows_back_though_the_database_commits_asynchronously` and
`test_no_rows_go_to_a_table_that_a_crash_would_empty`.

**Cost.** On such a database each commit now waits for the disk. Unlogged tables get no rows. One more query for each table and page. A server
with `fsync = off`, or a table that is made unlogged after its last delivery, is still the operator's risk.

**Attempts that failed.** None.
