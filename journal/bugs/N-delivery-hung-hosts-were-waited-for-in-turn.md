# N: Behind several hung hosts, a delivery was never confirmed

**State:** fixed. **Against:** P66, P68.

**How it showed.** The URL named four hosts that hung, and then the primary. The rows arrived, but the status kept saying that the database does not answer.
So a follower never returned, and `delete` was refused. Behind three, the first version took 46 s to show.

**Cause.** [Each host gets 5 s for its login](N-delivery-a-hung-primary-hid-its-successor.md), and they got it in turn. A client's question needs a new login, and has 20 s.

**Fix.** After half a second the next host is tried too. Their order still decides which is used (`delivery/src/postgres/mod.rs`).

**Test.** `tests/test_postgres.py::test_and_though_several_hosts_hang`.

**Cost.** If a login takes over half a second, later hosts get logins that are not used.

**Attempts that failed.** None.
