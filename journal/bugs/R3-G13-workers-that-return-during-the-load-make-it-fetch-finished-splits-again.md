# G13: when workers return to a run that is still loading, it fetches half of its finished splits again from the store

**State:** fixed. **Found by:** an independent check of 3edf4c75.

**How it showed.** A run that had read nearly all on 7 workers began an epoch on 16, and fetched half of its table again, although the readers had it in memory.

**Cause.** Shares were made even by giving splits to other workers, and only a standby could copy a split.

**Fix.** In any epoch but the first, rows that change hands are copied from their holders before the work begins. In the check's scene 1% was fetched again. [The reasons](../copies-in-place-of-work.md#rows-that-change-hands).

**Test.** `tests/faults/test_copied_work.py::test_workers_that_return_during_the_load_get_finished_splits_from_their_readers`.

**Cost.** No worker begins to read until those copies are made.
