# K10: Beyond the fault model, acknowledged orders are undone

**State:** no fix is possible; the loss is reported once any machine knows of it.

**Found by.** The project's own documents admitted it.

**How it showed.** The catalog and every machine that it then lists go back to old disks. The cluster goes on without the later orders. When a machine
with them returned, an amendment was dropped without a word.

**Cause.** The disks that are heard are, byte for byte, those of a cluster that lost power at the moment of the copy. That cluster must go on by
itself. So no rule can stop the one and not the other, and no fix is possible until something newer is heard. The same goes for a deleted run whose
every tombstone is lost or forgotten.

**Fix.** What is heard later is not silent. A returning machine already put back versions, pauses, cancels and deletes. If an amendment cannot be
kept, the run is paused, or marked if it has ended, and says so. A place with a later backup refuses such a cluster, so `--keep` cannot remove what it
has lost.

**Test.** `tests/faults/test_forgetful_catalog.py::test_a_run_that_has_gone_on_without_an_amendment_stops_and_says_so_when_its_witness_returns`.
`tests/faults/test_indistinguishable.py::test_a_cluster_whose_listed_machines_all_have_old_disks_goes_on_from_those` shows the loss.

**Cost.** A run with more than eight amendments may be paused although it has them all.

**Rejected.** To wait for more machines does not help, as the old disks do not have their names.
