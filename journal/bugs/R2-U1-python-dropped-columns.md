# U1: Python dropped columns of the tables that it was given

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** A key that the first dict lacked was lost, so a misspelt key in `amend` made a cutoff NULL. An index of evenly spaced ids
was lost too.

**Cause.** PyArrow takes its columns from the first dict, and keeps a `RangeIndex` only as metadata.

**Fix.** The columns are the keys of all dicts. An index becomes a column, unless it is unnamed integers or repeats a column.

**Test.** `tests/test_given_values.py::test_every_column_of_a_table_arrives`,
`tests/test_given_values.py::test_state_that_would_change_is_refused`.

**Cost.** An unnamed index of labels is a column `index`, which `amend` refuses unless the table has it.
