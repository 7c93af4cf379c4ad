# The upgrade pauses some runs whose meaning has not changed

**State:** no fix is possible. **Found by:** the review of the fixes for `char(n)` and durations.

**How it showed.** Runs of 150da0f5 were paused for `policy ~ '^(P|Q)[0-9]+ *$'`, a `char` in an `IN` list of computed texts, or a `greatest` of durations that is only compared.

**Cause.** The lists of what was unchanged went by forms that were wider than what had changed. Whether two queries mean the same cannot be decided in general.

**Fix.** The lists are gone. [Every unfinished run pauses](../earlier-runs.md), and goes on as a fork.

**Test.** In `tests/formats/test_formats.py` the run `paused` has kept its meaning. It pauses, and its fork gives the earlier release's rows.

**Cost.** Three commands for each unfinished run.
