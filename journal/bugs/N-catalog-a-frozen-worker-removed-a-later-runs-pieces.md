# N: A worker that was frozen while the catalog went back removed pieces of a later run

**State:** fixed. **Against:** P18.

**How it showed.** It was [suspected by reading](attempts-room-in-the-catalog.md#a-second-check-of-the-removals), and then staged with real processes at 149804f.

1. A run over 8,000 files has finished, and the catalog is backed up.
2. The run is deleted. The worker that does so is frozen just before it removes the first piece of the submission.
3. The catalog is restored from the backup. A second run over the same files is accepted, and finishes.
4. The worker wakes, and removes the pieces, most of which the second run shares.
5. Every worker loses its disk.

The input was still there, so the second run should have been computed again. But `results` said for good that `the catalog has lost the submission`.
Without the last step the spare copies hide the loss.

**Cause.** A remover posts a notice, and whoever needs a piece that a notice names gives it a new revision, which the removal then misses.
The backup had the pieces at their old revisions, and no notice. So the second run renewed nothing.

**Fix.** The catalog removes an entry only if, in the same transaction, it still has the notice (`Notice` in `cluster/src/pieces/mod.rs`).
That also holds for the removal of leftovers. What is spared by this is a leftover, and goes when the catalog is next tidied.

**Test.** `test_a_worker_that_was_frozen_while_the_catalog_went_back_removes_no_piece_of_a_later_run`, in `tests/faults/test_large_submissions.py`, is that
history. `crates/catalog/tests/catalog/interface.rs` has the new condition, for both catalogs.

**Cost.** One more comparison in each removal. The embedded catalog's request has changed, so its path is now `/catalog/v2`, and a local cluster's
catalog must be of the same release as its workers. Nothing has changed on disk, or between workers.

**Attempts that failed.** None.
