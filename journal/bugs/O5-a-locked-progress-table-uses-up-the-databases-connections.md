# O5: A lock on the progress table uses up the database's connections

**State:** open. **Against:** P66, P95.

**How it showed.** While `baton_progress` is locked, Baton leaves ever more sessions in the database, until no one else
can connect. An administrator holds a lock on `baton_progress` for a while, as `VACUUM FULL`, a restore, or an `ALTER
TABLE` that stands behind a backup does. Baton's question about the progress waits for that lock. After 5 s Baton drops
the socket and asks again in a new session, but PostgreSQL does not notice the loss of a client while it waits for a
lock. Meanwhile every other worker with the connection does the same, to see whether it should take over. With 16
workers the server's 100 connections are used up in about a minute, and the investigators are locked out of their
database.

**Cause.** `progress` (crates/delivery/src/postgres/session.rs) is the one statement that has no `lock_timeout`, and
`within` (errors.rs) cancels nothing on the server. `campaign` (crates/delivery/src/lease.rs) has each worker try
`reaches_database` whenever the sink writer reports trouble. The cause comes from reading the code, and may be
incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/catalog/a-locked-progress-table-uses-up-the-databases-connections.py`, which is expected to
fail: `scripts/known-bugs O5`. Default settings. The check allows five sessions, and one more for each worker that
stands by. The control is the same fleet before the lock.
