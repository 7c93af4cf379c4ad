# N: Half of the machines failed a run by their stale store

**State:** fixed. **Against:** P14, P59.

**How it showed.** Two of four machines restarted with a stale copy mounted, while the other two were down. The run failed for good, as
its input "has changed". It had not.

**Cause.** A failed read became the run's error once half of the machines had found the file changed, and none could read it.

**Fix.** It takes more than half, as a vote on an input does (`inputs/src/inquiry.rs`).

**Test.** `tests/faults/test_majorities.py::test_half_of_the_machines_do_not_fail_a_run_by_their_stale_store`.

**Cost.** If an input has really changed while exactly half of a fleet of four or more is down, the run keeps retrying, and names the
file. It fails once one of those is back or forgotten.

**Attempts that failed.** None.
