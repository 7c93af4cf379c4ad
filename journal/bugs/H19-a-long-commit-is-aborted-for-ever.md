# H19: A PostgreSQL commit of over 60 s is aborted for ever

**State:** open. **Against:** P65.

**How it showed.** A version whose COMMIT takes over a minute is never delivered: the sink writer ends its own
transaction, again and again. The table has a constraint that is checked at the commit, like a foreign key that is
`DEFERRABLE INITIALLY DEFERRED`, and the version is large enough for those checks to take 66 s. (Here a deferred trigger
takes a second for each of 66 rows.) The table accepts every row. After 60 s the sink writer gives up on the commit,
which goes on. Its next attempt finds the progress row locked, and terminates the session that holds it, which is its
own. That rolls the version back, and it all begins again. The database stays busy for ever, no later version arrives,
and `baton run` and `status --follow` never return. The status blames "another session of the database".

**Cause.** `commit` has the fixed `WRITE_TIMEOUT` (crates/delivery/src/postgres/session.rs), whatever the version's
size, and `send_page` (crates/delivery/src/sink_writer.rs) calls `abort_others` after the first wait for the lock,
without asking whether the holder is at work or is waiting for a frozen client. The cause comes from reading the code,
and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/catalog/a-long-commit-is-aborted-for-ever.py`, which is expected to fail:
`scripts/known-bugs H19`. Default settings. The control is the same table with a commit of 3 s.
