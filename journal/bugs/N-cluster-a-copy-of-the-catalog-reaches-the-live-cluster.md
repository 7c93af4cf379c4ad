# N-cluster-a-copy-of-the-catalog-reaches-the-live-cluster: A cluster that is started from a backup passes for the live one

**State:** fixed. **Against:** P18, P24.

**Found by.** An independent tester of [the fix of a recovery](N-cluster-a-copy-of-the-catalog-joins-the-live-cluster.md).

**How it showed.** A backup of the catalog was started with empty workers on the network of its cluster, which still ran. `baton forget` of the
live workers ended the copy's recovery. A `delete` at the copy then deleted the run in the live cluster. In four more tries that did not happen.
But the copy could call the live workers and read their files, and once the live cluster stopped answering about the run.

**Cause.** Two workers talk if they [share an origin](../evidence-of-copies.md#who-answers). Once it has recovered, the copy has the live cluster's
origins, and its workers' addresses. Copies of the workers' disks have both from the start.

**Fix.** Workers talk only to those that have the same incarnation from their catalogs. [The journal](../copies-of-a-cluster.md) has the options, and three
more paths from a copy to its original.

**Test.** `tests/faults/test_copies.py`, and `tests/faults/test_evidence.py::test_nor_do_they_reach_it_once_they_have_forgotten_its_workers`.

**Cost.** A recovery waits for a worker that cannot reach the catalog.

**Attempts that failed.** None was built. A recovery that hears no disk could drop the catalog's origins, but that would not stop copied disks.
