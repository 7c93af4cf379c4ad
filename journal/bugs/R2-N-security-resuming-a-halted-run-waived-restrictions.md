# Resuming a halted run sent restricted rows to an outsider

**State:** fixed.

**Found by:** the first independent check of the guards.

**How it showed.** An outsider's run had stopped delivering under a new restriction, and was then halted. An admin resumed it, and the restricted rows arrived.

**Cause.** An admin's `resume` waives restrictions only if it has no other aim. The list of such aims lacked the pauses that a condition causes.

**Fix.** The list is gone. A `resume` has another aim if it would change the run's record.

**Test.** `tests/test_real_sources.py::test_an_admin_who_resumes_a_halted_run_waives_nothing`.

**Cost.** An admin who means both resumes twice.
