# H19: A commit of over a minute was aborted by its own writer, for ever

**State:** fixed. **Against:** P65.

**How it showed.** With a deferred constraint that took 66 s, the version never arrived.

**Cause.** After 60 s the writer gave up on the commit, found the progress row locked, and ended the session that held the
lock, which was still committing.

**Fix.** Only a session that is waiting for its client is ended. A commit succeeds without its client, and the next attempt
finds that the progress has moved.

**Test.** `tests/test_postgres.py::test_a_long_commit_is_not_ended_by_the_next_attempt`.

**Cost.** None known. After the first minute of such a commit, the status says that another session holds a lock.
