# N: The sink writer's lease went round for ever, and nothing was delivered

**State:** fixed. **Against:** P65.

**How it showed.** Each of two workers had its own slow link to the database, of 100 kB/s with 2 s of queue. One version of 2.5 MB takes
25 s on that. The lease changed hands about every 14 s for as long as this was watched, and the version never arrived.

**Cause.** The writer's rows filled its link, so its next login timed out, and it reported that the database does not answer. The other
worker's link was idle. It passed the trial, took the lease, and so ended the transaction. Then the same befell it.

**Fix.** A worker that has lost the lease twice in a row, with rows sent and none committed, leaves it to a writer that is alive for 30 s.
That time doubles with each further such loss, and one commit sets it back. The same case now takes 106 s. The losses have since come to be
[counted for each version](N-delivery-other-commits-kept-the-lease-going-round.md) (`delivery/src/restraint.rs`).

**Test.** `tests/test_postgres.py::test_the_lease_does_not_go_round_for_ever_if_each_writer_congests_its_own_path`, and a unit test in `restraint.rs`.

**Cost.** If the new writer really loses the database during that time, and no third worker has the connection, delivery waits for the rest
of it. That has since been [narrowed](N-delivery-a-worker-held-back-for-no-transaction.md). A writer that dies is replaced as soon as before.

**Attempts that failed.** None.
