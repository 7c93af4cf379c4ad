# N: A reload of the database's settings could make a commit asynchronous

**State:** fixed. **Against:** P64, P68.

**How it showed.** `synchronous_commit` was turned off while a version was being copied. That transaction committed with it off. A `delete` and a crash
just after it would have lost the version.

**Cause.** [The earlier fix](N-delivery-a-crash-took-back-delivered-rows.md) set it for a transaction only if it was off at the beginning.

**Fix.** Every transaction sets it, to what it is or to `local` (`delivery/src/postgres/session.rs`).

**Test.** `tests/test_postgres.py::test_nor_if_it_is_told_to_in_mid_transaction`.

**Cost.** None.

**Attempts that failed.** None.
