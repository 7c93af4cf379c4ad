# N: Behind a hung host, a database with several addresses gets more than five sessions

**State:** open. **Against:** P95.

**How it showed.** The URL named a host that hung, and then one database three times, as it would with three proxies in front of it. With six runs and their
followers, the database had 15 sessions at once. The runs were delivered.

**Cause.** [Hosts are tried side by side](N-delivery-hung-hosts-were-waited-for-in-turn.md), but their order decides. A login that has succeeded stays open until
all before it have failed, and later hosts are tried meanwhile. So each session takes one login for each address, for up to 5 s.

**Fix.** None yet.

**Test.** `tests/test_postgres.py::test_a_hung_host_does_not_multiply_the_sessions_on_a_database_with_several_addresses`, which is expected to fail.

**Attempts.** None. It is left to try that no further host is tried once any login has succeeded (`open` in `delivery/src/postgres/mod.rs`).
