# U6: `why --not` failed for the row that a guard had dropped

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** It answered "Divide by zero" for a claim without items, and failed for any step with an interval.

**Cause.** Every column of every step on the way became a result of a scratch run.

**Fix.** Columns that no sink can hold are left out. If the question fails, it is asked again without the columns that could be errors, but
for those of the sink's own table.

**Test.** `tests/test_given_values.py::test_why_not_names_the_guard_that_dropped_a_row`.

**Cost.** A question that fails is computed twice.
