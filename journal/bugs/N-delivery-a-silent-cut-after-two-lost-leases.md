# N: After two lost leases, a takeover from a writer that is silently cut off can take a minute

**State:** open. **Against:** P65.

**How it showed.** Two workers lost the lease three times in all, each time in mid-transaction and before any commit. Then the writer's path
fell silent during a `COPY`. The other worker had not taken over after 22 s. No row is lost or doubled.

**Cause.** That worker [holds back](N-delivery-the-lease-went-round-for-ever.md) while the writer has a transaction open. The writer gives a silent
`COPY` up after about 60 s, and the takeover then follows within seconds. A third worker with the connection takes over at once.

**Test.** `tests/test_postgres.py::test_also_from_a_writer_whose_path_falls_silent_in_mid_transaction` is expected to fail, and was seen to.

**Attempts.** [Holding back was narrowed](N-delivery-a-worker-held-back-for-no-transaction.md) to this case. A path that passes nothing for 20 s
and then all, as in `test_the_lease_does_not_go_round_for_ever_if_each_writer_congests_its_own_path`, looks the same until then. To take over
sooner would bring that bug back, in which nothing is ever delivered.
