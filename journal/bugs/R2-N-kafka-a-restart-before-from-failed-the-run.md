# A restart failed a run that waited for its `from`

**State:** fixed.

**Found by** the second independent check of the inputs and clients.

**How it showed.** Records from before a future `from` expired. After a pause, or the death of its coordinator, the run failed for them.

**Cause.** Until version 1 was saved, each epoch began at the offsets of the submission.

**Fix.** A run that was submitted before its `from` searches anew, if a submission would still accept that `from`.

**Test.** `tests/kafka/test_changes.py::test_while_a_run_waits_for_its_from_only_older_records_may_expire`.

**Cost.** None.
