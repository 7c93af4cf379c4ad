# N: A run that could be read failed every backup

**State:** fixed.

**Found by.** The first independent check of the operator's tools.

**How it showed.** A run's copies were lost. Any reader had them computed again, but a backup only failed. If it was a failed run, it stayed out for
good.

**Cause.** A backup did not report what it missed, and demanded the error's full message, which no replay makes.

**Fix.** It reports a missing file like any reader, and waits for the replay. It does without the message, as a status does.

**Test.** `tests/test_backup_commits.py::test_a_run_without_copies_is_computed_again_for_a_backup_and_does_without_its_error`.

**Cost.** A backup may wait up to ten minutes for each of three tries.
