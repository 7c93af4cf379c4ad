# N: The lease still went round for ever if other runs were delivered meanwhile

**State:** fixed. **Against:** P65.

**How it showed.** Each of two workers had a path that one run's version congested for 20 s. Small runs were submitted beside it. That version
had not arrived after 200 s.

**Cause.** A worker [held back](N-delivery-the-lease-went-round-for-ever.md) only after terms without any commit. Each term committed a small run's version.

**Fix.** Losses are counted for each version of each run (`delivery/src/restraint.rs`).

**Test.** `tests/test_postgres.py::test_nor_if_each_writer_commits_other_runs_meanwhile`, and a unit test in `restraint.rs`.

**Cost.** None.

**Attempts that failed.** None.
