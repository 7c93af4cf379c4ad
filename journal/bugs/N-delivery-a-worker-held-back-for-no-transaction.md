# N: A worker that had lost the lease before left it for minutes to one that had no database

**State:** fixed. **Against:** P65.

**How it showed.** A constraint refused a run's rows, and each of two workers lost the database for a moment, in turn. From the fourth time on,
the takeover took 30 s, and later a minute. It would have doubled without end.

**Cause.** [A worker whose terms have committed nothing holds back](N-delivery-the-lease-went-round-for-ever.md), so as not to end a slow
transaction. It did so even if there was none.

**Fix.** The sink writer's report says whether it has a transaction open, and a worker holds back only then (`delivery/src/lease.rs`).
[One case was left](N-delivery-a-silent-cut-after-two-lost-leases.md).

**Test.** `tests/test_postgres.py::test_a_worker_that_has_often_lost_the_lease_still_takes_over`.

**Cost.** The report in the catalog has one more field. Protocol 9 and disk format 7 cover that.

**Attempts that failed.** None.
