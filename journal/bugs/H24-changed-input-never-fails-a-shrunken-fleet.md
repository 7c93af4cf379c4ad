# H24: A changed input never failed a run once most machines were drained

**State:** fixed. **Against:** P58.

**How it showed.** Three of five machines had been drained. Both others found a file changed, and the run was retried
for ever.

**Cause.** Half of all machines had to find it so, and those that were gone still counted.

**Fix.** They are neither asked nor counted.

**Test.** `tests/faults/test_inputs.py::test_a_changed_input_is_an_error_after_most_machines_have_been_drained`.

**Cost.** None known.
