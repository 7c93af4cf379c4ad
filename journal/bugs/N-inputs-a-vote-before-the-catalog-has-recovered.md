# N: One machine decides a submission that arrives before the catalog has recovered

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** It was found by [an independent check](attempts-majorities-and-blank-notes.md), and is also in 149804f. Five machines were stopped.
The catalog came back empty, and so did one worker, whose store lagged. That worker was given a submission, and the other four returned while the request
waited. The run was accepted over the lagging store, and counted two rows of three. Workers that had kept their disks knew of the others, and did no harm.

**Cause.** `submit` in `frontend/src/submit.rs` pins the inputs while it waits for the catalog's recovery. The vote goes by the members that the catalog
lists meanwhile. This worker found only itself, and one is enough in a fleet that has no other. The outcome was kept, although the recovery brought four more.

**Fix.** The vote begins only once the worker trusts the catalog.

**Test.** `test_a_wiped_machine_beside_an_empty_catalog_does_not_decide_a_submission_for_those_that_return`, in `tests/faults/test_majorities.py`.
It fails without the fix.

**Cost.** Just after the catalog or the worker has started, a submission's check no longer runs beside the recovery, and the catalog is read once more.

**Attempts that failed.** None.
