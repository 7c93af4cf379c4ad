# An empty `_delta_log` failed a restored run

**State:** fixed. **Found by:** the fourth independent check of the operator's tools.

**How it showed.** The new data root had its folders but no file yet. The run failed for good, where it should pause.

**Cause.** Three guesses told a removed file from a missing mount: a table's log was there, another of the run's files was, or other data was in its place.
Each is also true of a folder that is half copied. To ask for a log with commits would have passed the test, but a copy brings `_delta_log` first.

**Fix.** In a folder, a missing file pauses a run, and only a changed one fails it. The guesses are gone. A bucket has no mounts, so a deleted object still counts as changed.

**Test.** `tests/test_open_cases.py::test_a_restored_run_waits_for_the_files_of_an_empty_log_folder`.

**Cost.** After a vacuum or a rewrite, a run waits until someone cancels it. Its reason names the file.
