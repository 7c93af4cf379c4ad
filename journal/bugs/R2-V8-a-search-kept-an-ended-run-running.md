# R2-V8: a search kept an ended run running

**State:** fixed. **Found by:** the round's opening check of the console.

**How it showed.** Behind 200 newer runs, a run that had been searched for never ended.

**Cause.** The list of all runs was read once for a search.

**Fix.** It is read again when one of its active runs is missing from the active ones, and every ten seconds.

**Test.** `tests/test_console_versions.py::test_a_run_that_a_search_has_found_is_seen_to_end`.

**Cost.** Those reads.
