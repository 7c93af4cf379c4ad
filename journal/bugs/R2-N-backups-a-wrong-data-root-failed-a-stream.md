# N: A wrong `--allow-data` failed a restored stream for good

**State:** fixed.

**Found by.** The first independent check of the operator's tools.

**How it showed.** The run failed at once, and stayed so after the option was mended.

**Cause.** The refusal counted as an error of the batch, though it is a setting of the machine.

**Fix.** It counts as data that this machine cannot see, so the run waits.

**Test.** `tests/test_backup_commits.py::test_a_restored_stream_waits_for_its_data_root_to_be_allowed`.

**Cost.** None.
