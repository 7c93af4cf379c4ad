# N: A worker of the original served the cluster that replaced it

**State:** fixed.

**Found by.** The first independent check of the operator's tools.

**How it showed.** A frozen worker woke in a fleet that was rebuilt at the same addresses. It was listed as up, took copies, and had others report its
saved version.

**Cause.** It took its catalog's tag although it had found that catalog to be another cluster's.

**Fix.** Such a worker has no tag, so it talks to no other.

**Test.** `tests/faults/test_copies.py::test_a_worker_of_a_lost_cluster_does_not_serve_the_one_that_was_built_in_its_place`.

**Cost.** None.
