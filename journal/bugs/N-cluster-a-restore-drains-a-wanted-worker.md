# N-cluster-a-restore-drains-a-wanted-worker: A restored catalog drained a worker that was wanted again

**State:** fixed. **Against:** P43, P24.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A worker was drained, the catalog was backed up, and the worker was started again. After a restore it drained until its
next restart. With one other machine, no run was accepted.

**Cause.** The worker took any entry with its name and `draining` for a request to itself, once it had joined.

**Fix.** The entry must have this process's `life`. That also replaces the rule about lists that were read before it joined.

**Test.** `tests/faults/test_evidence.py::test_a_restored_catalog_does_not_drain_a_worker_that_is_wanted_again`.

**Cost.** None known.

**Attempts that failed.** None.
