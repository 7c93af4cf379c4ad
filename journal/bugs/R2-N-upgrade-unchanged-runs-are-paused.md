# The upgrade pauses some runs whose meaning has not changed

**State:** open. **Found by:** the review of the fixes for `char(n)` and durations.

**How it showed.** Runs of 150da0f5 were paused for `policy ~ '^(P|Q)[0-9]+ *$'`, a `char` in an `IN` list of computed texts, or a `greatest` of durations that is only compared.

**Cause.** `crates/sql/src/edition/` goes by forms that are wider than what has changed.

**Fix.** None has been tried. The fixes stay, as wrong rows are worse than a pause.

**Test.** `tests/faults/test_needless_stops.py::test_a_run_whose_meaning_has_not_changed_goes_on` is expected to fail.

**Cost.** Such a run must be submitted again.
