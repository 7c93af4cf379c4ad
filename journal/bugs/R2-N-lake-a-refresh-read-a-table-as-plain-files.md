# A refresh read a table without its log as plain files

**State:** fixed.

**Found by** an independent check of the connectors under faults of their sources.

**How it showed.** A nightly job removed a Delta table and wrote it anew. A refresh in between counted overwritten rows, 600 for 300, or uncommitted ones.

**Cause.** Each refresh told the kind of its input anew, and the log is the first thing to go and the last to come.

**Fix.** An input that was a table must stay one of that format. Until it is again, the run pauses.

**Test.** `tests/lake/test_lookups.py::test_a_refresh_waits_for_the_log_of_a_table_that_is_written_anew`.

**Cost.** A deliberate change of format needs a fork with `--refresh`. A new run, or such a fork, still takes a folder without a log for plain files, which is all that it then holds.
