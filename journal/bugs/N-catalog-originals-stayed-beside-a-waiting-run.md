# N: A recovered run's files stayed under its former id while the run with that id waited

**State:** fixed. **Against:** P54.

**How it showed.** In [an independent check](attempts-handovers-and-skipped-epochs.md), a run took an id after an old backup, saved version 1, and waited for a batch.
The first run came back under a recovered id, and was deleted. Its versions 2 and 3 stayed on disk under the former id. So it was if both were in
epoch 1, and also if the waiting run had [skipped to a later one](N-catalog-originals-of-later-epochs-stay.md). No row was lost or wrong.

**Cause.** Repair keeps every file that is later than the head of a run that is going. A new epoch writes no head until it has a version to save.
The earlier test passed only if the run saved its first version after the skip, which was a race.

**Fix.** The record notes the highest epoch of the run that it has displaced, and its own epoch ends unless it is higher. No epoch up to that one can commit
any more, so repair keeps only those of their files that the head names. Old files still wait for every member, and other runs are treated as before.

**Test.** `tests/faults/test_forgetful_catalog.py::test_a_run_that_took_an_id_counts_its_own_attempts_and_keeps_its_own_files`, with the run going. Both cases fail without the fix.

**Cost.** The record has one more field. A run that took an id now also begins a new epoch if the two had reached the same one.

**Attempts that failed.** One was dropped unbuilt. Every run could give up the unnamed files of its past epochs. But those may be all that
a forgotten witness finds when it returns with later versions.
