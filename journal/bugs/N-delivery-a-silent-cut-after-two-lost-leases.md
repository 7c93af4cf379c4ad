# N: After two lost leases, a takeover from a writer that was silently cut off took a minute

**State:** fixed. **Against:** P65.

**How it showed.** Two workers lost the lease three times in all, each time because their connections broke in mid-transaction. Then the writer's
path fell silent during a `COPY`. The other worker had not taken over after 22 s. No row was lost or doubled.

**Cause.** That worker [held back](N-delivery-the-lease-went-round-for-ever.md), as two of its terms had sent rows and committed none. But
holding back is meant for takeovers that destroy each other's work. These transactions had failed before the takeover.

**Fix.** A lost lease counts only if a transaction was still open then, and only with earlier losses of the same version of the same run
(`delivery/src/restraint.rs`). [One case is left](N-delivery-a-fourth-silent-cut-in-one-version.md).

**Test.** `tests/test_postgres.py::test_also_from_a_writer_whose_path_falls_silent_in_mid_transaction`.

**Cost.** None.

**Attempts that failed.** None.
