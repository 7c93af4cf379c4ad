# N: Statuses flooded the database with logins, and queued up when it was silent

**State:** fixed. **Against:** P65, P66.

**How it showed.** Sixteen clients asked for the status of a delivered run without pause. The sink writer then logged in as fast as the
database allowed. Its questions also stood in one queue with its own look at the database. When that fell silent, each waited
its 5 s in turn, so the report that lets another worker take over came up to 20 s late.

**Cause.** [The fix for `delete` after a failover](N-delivery-a-delete-just-after-a-failover.md) shared a login that worked among those who waited, but not
one that failed. Nothing limited their rate.

**Fix.** A session is not replaced in its first 0.2 s (`delivery/src/pool.rs`). A failure is the answer to all who were waiting (`sink_writer.rs`).

**Test.** `tests/test_postgres.py::test_many_statuses_neither_flood_the_database_nor_queue_up_when_it_is_silent`.

**Cost.** A status that follows another at once waits up to 0.2 s.

**Attempts that failed.** None.
