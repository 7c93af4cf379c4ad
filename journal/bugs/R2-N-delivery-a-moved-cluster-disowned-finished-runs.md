# N: A moved cluster disowned the deliveries of its finished runs

**State:** fixed.

**Found by.** The review of the fix for K11.

**How it showed.** Once the catalog had new addresses, a wholly delivered run of a42355aa showed 0 versions delivered, and could not be deleted.

**Cause.** Only active runs got a handover, so the others were compared from version 1.

**Fix.** Every run with a sink in a database gets one. It names each cluster that the folders have been part of, so it also serves after further moves.

**Test.** `tests/test_delivery_histories.py::test_a_moved_cluster_counts_what_its_finished_runs_have_delivered`.

**Cost.** One key for each such run, in a copy.

**Left.** A backup [of an earlier release](R2-N-delivery-a-twice-restored-run-stopped.md) names only its own cluster. What an earlier one has delivered is compared from version 1, and a receipt of a42355aa over more
than 24 empty versions may need the step that the status gives.
