# N: Behind a hung host, a database with several addresses gets more than five sessions

**State:** fixed. **Against:** P95.

**How it showed.** The URL named a host that hung, and then one database three times, as it would with three proxies in front of it. With six runs and their
followers, the database had 15 sessions at once. The runs were delivered.

**Cause.** [Hosts are tried side by side](N-delivery-hung-hosts-were-waited-for-in-turn.md), but their order decides. A login that has succeeded stays open until
all before it have failed, and later hosts are tried meanwhile. So each session takes one login for each address, for up to 5 s.

**Fix.** A login that succeeds ends all that come after it in the order, and no further host is tried (`delivery/src/postgres/logins.rs`).

**Test.** `tests/test_postgres.py::test_a_hung_host_does_not_multiply_the_sessions_on_a_database_with_several_addresses`. It counts the sessions
that are 2 s old, as a busy database lists a closed one a little longer. The test in `logins.rs` counts the logins that have succeeded at every moment, on a simulated clock, for 4,096 lists of hosts.

**Cost.** None. A login that takes over half a second [still overlaps](N-delivery-slow-logins-overlap.md) with the next host's, until one of the two has succeeded and the earlier one has ended.

**Attempts that failed.** None.
