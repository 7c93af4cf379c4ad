# N: One machine decides a submission that arrives before the catalog has recovered

**State:** open. **Against:** P2, P58, P62.

**How it showed.** It was found by [an independent check](attempts-majorities-and-blank-notes.md), and is also in 149804f. Five machines were stopped.
The catalog came back empty, and so did one worker, whose store lagged. That worker was given a submission, and the other four returned while the request
waited. The run was accepted over the lagging store, and counted two rows of three. Workers that had kept their disks knew of the others, and did no harm.

**Cause.** `submit` in `frontend/src/submit.rs` pins the inputs while it waits for the catalog's recovery. The vote goes by the members that the catalog
lists meanwhile. This worker found only itself, and one is enough in a fleet that has no other. The outcome was kept, although the recovery brought four more.

**Fix.** None yet. Submit only once `baton status` answers. A likely fix is to begin the vote only when the worker trusts the catalog. It has not been tried.

**Test.** `test_a_wiped_machine_beside_an_empty_catalog_does_not_decide_a_submission_for_those_that_return`, in `tests/faults/test_majorities.py`.
It is expected to fail.

**Cost.** None.

**Attempts that failed.** None.
