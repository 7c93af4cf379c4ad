# N: A follower believed a worker of another cluster

**State:** fixed. **Against:** P18, P49.

**How it showed.** A worker died, and its address went to a worker of another cluster. A follower that knew the address
ended with `there is no run daily`, or with `run daily was deleted, and another has its id`, though its run was sound.

**Cause.** Workers checked [each other's cluster](../evidence-of-copies.md), but clients did not.

**Fix.** Every answer names the origins of its cluster in a header. The first request that succeeds settles which cluster
the client means, and any other's answer then counts as an outage (`client/origins.rs`). That goes for the probe before
each change too. The catalog's incarnation is left out, as a client that knew only that would be locked out by a restart.

**Test.** `tests/faults/test_evidence.py::test_a_follower_does_not_believe_another_clusters_worker_at_an_address_that_it_knows`.

**Cost.** One more header. A follower whose whole cluster is erased and founded anew now waits and says why, where it
ended with `there is no run`: it cannot tell that from an outage.
