# W38: Calls that can never run passed `check` if an argument used `$iteration`

**State:** fixed. **Against:** P11.

**How it showed.** `date_trunc(unit, to_timestamp($iteration * 86400))`, with a column for the unit, was accepted and then
failed the run whatever the values were.

**Cause.** A call was not tried at submission if any argument was neither a column nor a literal, as that value might be
what made it fail.

**Fix.** Such a call is tried twice, with a column and with a made-up constant in place of the unknown value. If it fails in
the same words both times, that value is not to blame, and the call is refused. A constant that is too large to try, which
also used to switch the trial off, counts as unknown.

**Test.** `tests/cases/refused/call_with_iteration_that_never_runs.yaml`.

**Cost.** None known.
