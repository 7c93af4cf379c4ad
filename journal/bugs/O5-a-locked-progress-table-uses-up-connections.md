# O5: A lock on the progress table used up the database's connections

**State:** fixed. **Against:** P66.

**How it showed.** While an administrator held a lock on `baton_progress`, 16 workers took all 100 connections within a
minute.

**Cause.** The question about the progress had no `lock_timeout`. The worker dropped its socket after 5 s, but a session that
waits for a lock does not notice that.

**Fix.** The question has the same `lock_timeout` as all other statements.

**Test.** `tests/test_postgres.py::test_a_locked_progress_table_leaves_no_session_behind`.

**Cost.** None known.
