# N: The console stopped following a run's delivery when the run ended

**State:** fixed. **Against:** P66.

**How it showed.** A run finished while its database was down. The database came back and got every row. The open page still said
"through version 0" and "is not being delivered".

**Cause.** The page stopped asking for the status as soon as the run had ended.

**Fix.** It asks until all is delivered too (`console/views/run.js`).

**Test.** `tests/test_console.py::test_a_view_follows_the_delivery_of_a_run_that_has_ended`.

**Cost.** None.

**Attempts that failed.** None.
