# R2-K3: A stream's batch was read before its digest was durable

**State:** fixed.

**Found by** the round's opening check of what the docs admit.

**How it showed.** While the catalog was frozen, a run read ten batches of which nothing durable knew. After a crash it
would have read replaced ones in their new form.

**Cause.** A version waited for its digest for only 3 s. See [W27](W27-fault-decides-which-batch-is-read.md).

**Fix.** It waits without a limit. What keeps the digest from being confirmed pauses the run, as it does for a
checkpoint, and a mirror whose disk is full says so.

**Test.** `tests/faults/test_batch_log.py`. Three tests fed new batches while the catalog or all disks stood still:
`test_iterations_go_on_while_the_catalog_is_frozen`, `test_a_replaced_coordinator_wakes_with_a_checkpoint_to_commit` and
`test_c_a_kill_with_200_markers_in_flight_saves_each_version_once`. In each, an earlier epoch has those batches noted first.
Their faults and what they demand are the same. The first runs `traced/wide`, which pins ten batches ahead.

**Cost.** While the catalog is away, a stream of files goes no further than the batches that were pinned ahead. It could
save nothing in that time before either.
