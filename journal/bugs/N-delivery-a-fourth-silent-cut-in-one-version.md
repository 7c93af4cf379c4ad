# N: After three silent cuts during one version, the next takeover waits 30 s

**State:** no fix is possible; P65 states the bound. **Against:** P65.

**How it showed.** Two workers have the connection. The writer's path falls silent during a `COPY`, the other takes over, and the path heals. That
happens three times before the version is committed. At the fourth silent cut the other worker waits 30 s, and later until the writer gives the `COPY` up,
after about 60 s. No row is lost or doubled. A third worker with the connection takes over at once.

**Cause.** That worker [holds back](N-delivery-the-lease-went-round-for-ever.md), as takeovers have twice ended its own attempts at this version.

**Test.** `tests/test_postgres.py::test_the_fourth_time_in_one_version_that_may_take_a_minute`.

**Attempts.** Holding back was narrowed twice ([first](N-delivery-a-worker-held-back-for-no-transaction.md),
[second](N-delivery-a-silent-cut-after-two-lost-leases.md)). What is left is a path that works while it is idle, and falls silent whenever it carries this
version. That is also what a congested path does. PostgreSQL can say whether a `COPY` moves, but that does not tell them apart: in
`test_the_lease_does_not_go_round_for_ever_if_each_writer_congests_its_own_path` it gets nothing for 20 s, and then all. Whoever always takes
over sooner than that never delivers there. So this wait can be traded only for a worse bug.
