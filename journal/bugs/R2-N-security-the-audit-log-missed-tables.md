# N: the audit log named neither a run that was read as an input, nor the table of a sheet

**State:** fixed.

**Found by:** the round's opening check of security, as a lead.

**How it showed.** An analyst read another's run through a workflow, and no line had that run's id. The line of a `/csv` request did not say which table it gave.

**Cause.** A submission's line has only the digest of its workflow, and `table` was not among the parameters that are shown.

**Fix.** Each table of a run that is read as an input gets an `input` line, in a fork or a refresh too. `table` and `other_version` are shown.

**Test.** `tests/test_audit.py::test_a_line_names_the_table_of_a_sheet_and_a_run_that_is_read_as_an_input`.

**Cost.** One line for each such input.
