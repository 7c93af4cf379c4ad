# N: After a failover, the sink writer went on asking the old primary

**State:** fixed. **Against:** P65, P66, P67, P68.

**How it showed.** The old primary lived on, read-only, and a replica that was behind took its place. A finished run's rows were never
delivered again, though its status said that the table had them. `delete` succeeded, and **the rows were lost**. A new run showed
version 0 with no reason, although its table was full.

**Cause.** The session that asks for the progress never failed, and so was kept for ever. The server is chosen only on connecting.

**Fix.** No session is used again once it is 5 s old. That also follows a name or a proxy that has been moved.

**Test.** `tests/test_postgres.py::test_delivery_follows_a_failover_though_the_old_primary_lives_on`.

**Cost.** A new connection every 5 s for each session in use. For those seconds the status is still that of the old primary.
