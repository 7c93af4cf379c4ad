# A refresh delivered restricted rows for an outsider

**State:** fixed.

**Found by:** the review of the fix for S1.

**How it showed.** An outsider's run refreshed an open table, and delivered to a database of their own. A restricted run then began to deliver to
that table. The outsider's run went on, and passed those rows along.

**Cause.** da073e7a closed such a run to outsiders, where a42355aa paused it. A closed run still delivers.

**Fix.** `check_source` refuses a refresh of a table that has come to be written by runs, so the run pauses.

**Test.** `tests/test_real_sources.py::test_a_run_pauses_when_a_refresh_finds_the_rows_of_runs_in_its_table`. It replaces a test that demanded that
the run go on.

**Cost.** An insider's run pauses too, as in a42355aa: a refresh has no client's rights at hand.
