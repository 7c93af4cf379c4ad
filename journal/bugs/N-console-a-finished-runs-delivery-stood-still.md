# N: The console stopped following a run's delivery when the run ended

**State:** fixed. **Against:** P66.

**How it showed.** A run finished while its database was down. A page that was opened at once never said why delivery waited, as it kept
the first status that it got.

**Cause.** The page stopped asking for the status as soon as the run had ended.

**Fix.** It asks until all is delivered too (`console/views/run.js`).

**Test.** `tests/test_console.py::test_a_view_follows_the_delivery_of_a_run_that_has_ended`.

**Cost.** None.

**Attempts that failed.** None.
