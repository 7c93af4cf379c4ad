# K39: A killed backup's pin stayed, and one backup removed another's

**State:** fixed.

**Found by.** The project's own documents admitted it.

**How it showed.** `retain` freed nothing until the next backup. Of two at once, the first to end let the other's files go.

**Cause.** A run had one pin, with no owner and no end.

**Fix.** From feature level 12 each backup has its own. It writes it again every 3 s, and a worker that has seen a pin unchanged for 20 s removes it.

**Test.** `tests/test_backup_commits.py::test_a_pin_outlives_that_of_another_backup_and_lapses_unless_it_is_renewed`.

**Cost.** A confirmed write every 3 s for each pinned run. The command of a42355aa renews nothing, so it may fail for a run that takes longer to copy.
