# N: Delivery did not follow a failover if the old primary hung

**State:** fixed. **Against:** P65, P67.

**How it showed.** The URL named two hosts. The first was frozen, and the second took its place. Nothing had been delivered to it after four minutes.

**Cause.** The driver limits only the wait for a socket, which the machine of a frozen server still gives. So does a proxy. The login then used up the
time of all hosts, and the next attempt began with the first again.

**Fix.** Each host gets its own 5 s for the whole login (`delivery/src/postgres/hosts.rs`). Questions that have waited for a login share it,
however long it took (`pool.rs`).

**Test.** `tests/test_postgres.py::test_and_though_it_hangs`.

**Cost.** A host that needs over 5 s for a login is passed over, as a single one always was. While the first host hangs, every session takes 5 s to
open, and a status says that the database is slow to confirm. `load_balance_hosts` no longer changes the order of the hosts.

**Attempts that failed.** None.
