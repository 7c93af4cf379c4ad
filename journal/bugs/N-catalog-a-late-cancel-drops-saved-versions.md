# N: A witness that returns with a cancel does not bring back the versions that were saved before it

**State:** fixed. **Against:** P18, P38, P53.

**How it showed.** In [the history of a backup from when the cluster had one machine](N-catalog-a-backup-of-a-cluster-of-one-machine.md),
a run had been cancelled at version 533. The second machine returned with a sound disk, and the run was then cancelled at
version 0. A cancelled run is never computed further, so what it had released was lost. By the code, the same follows when a
witness returns that was forgotten.

**Cause.** The returning record is superseded by that of the later term. `RunRecord::with_order_of` in `protocol/src/record.rs`
takes only the order from it, and carries that out at the later record's saved version, even if that is lower.

**Fix.** If the returning record is cancelled or paused at a higher saved version, it is taken whole. A run's output depends only
on its workflow and its input, so that record's versions include the other's. A run that was going on saves them again by itself.
That rule has since given way to [a wider one](N-catalog-saved-versions-lost-after-a-backup.md).

**Test.** `tests/faults/test_forgetful_catalog.py::test_a_witness_that_returns_with_an_order_brings_back_the_saved_versions_too`.

**Cost.** None known.
