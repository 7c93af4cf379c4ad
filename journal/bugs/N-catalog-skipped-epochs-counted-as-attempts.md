# N: Epochs that a run had skipped counted as its attempts

**State:** fixed. **Against:** P55.

**How it showed.** In [an independent check](attempts-handovers-and-skipped-epochs.md), a run took an id after an old backup, and was paused in its first epoch.
The run that had had the id came back from its fifth. The status of the paused run then said `epoch` 5, and `explain` spoke of "1 of its 5 epochs".

**Cause.** [The run skips the other's epochs](N-catalog-originals-of-later-epochs-stay.md). One number both named its files and counted its attempts.

**Fix.** The record counts the skipped epochs. The status, `explain` and the metric of later epochs leave them out (`RunRecord::attempts`).

**Test.** `tests/faults/test_forgetful_catalog.py::test_a_run_that_took_an_id_counts_its_own_attempts_and_keeps_its_own_files`, with the run paused, and
`skipped_epochs_are_no_attempts_also_once_a_late_record_is_merged` in `protocol/src/late_records.rs`.

**Cost.** The record has one more field. For such a run, the names of files, the logs and the list of replans number the epochs higher than the status does.

**Attempts that failed.** None.
