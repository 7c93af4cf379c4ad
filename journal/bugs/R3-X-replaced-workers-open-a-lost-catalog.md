# Workers that were replaced can open a lost catalog by themselves

**State:** fixed. **Found by:** an independent check.

**How it showed.** Three of four workers were stopped, and then replaced. Later all machines went down, the catalog came back with an old or empty disk, and the three old workers were started first, with their old disks.
They opened the catalog. It lacked a run that had finished, listed one that had been deleted, and took a new one. Within 15 s of the others' return both were right again, and the new run was kept.

**Cause.** [A change of roster does without workers that have finished a stop](../one-way-to-leave.md). If those are all but the spare machines, their disks are a quorum of a roster that no longer exists, and none of them knows.
With two of three it does not show, as three machines have no spare.

**Fix.** A stop first marks its mirror's head, and the mark stays until the worker has caught up again. A roster is replaced only with all its mirrors that have not stopped, so any one of those would know.
If a mirror shows that the catalog has lost writes, and every mirror that was heard has the mark, the opening waits for the others (`mirrors/open.rs`).

Those disks look the same as after an orderly shutdown in which a machine died. To wait whenever all have the mark would stop that fleet too, which is promised to go on. So the catalog's own disk counts as the witness while no mirror has a newer batch.
It can be an old one from exactly between the stop and the replacement. But then all that is up is one old state of the cluster, which the manual says it goes on from.

**Test.** `tests/faults/test_handovers.py::test_workers_that_were_replaced_do_not_open_a_lost_catalog_by_themselves`.

**Cost.** A fleet that was shut down, has lost its catalog's disks, and has lost a machine too, waits for `forget`. A stop syncs one more file. A disk that 0.2.0 has stopped has no mark.
