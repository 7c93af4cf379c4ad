# L14: A worker of another cluster was taken for a dead one

**State:** fixed. **Against:** P18, P49.

**How it showed.** A dead worker's address and name went to a worker of another cluster. It was sent the first cluster's
records, and wrote them over runs in its own catalog.

**Cause.** Nothing said which cluster a node or a message belonged to.

**Fix.** Every hello and datagram carries the sender's cluster, and a node of another refuses it. See [the
design](../evidence-of-copies.md).

**Test.** `tests/faults/test_evidence.py::test_a_worker_of_another_cluster_at_a_dead_workers_address_is_a_stranger`;
`a_node_of_another_cluster_takes_no_message_and_answers_no_probe` in `crates/net/tests`.

**Cost.** A worker with an empty disk talks to no other until it has reached the catalog once. The protocol has changed.
