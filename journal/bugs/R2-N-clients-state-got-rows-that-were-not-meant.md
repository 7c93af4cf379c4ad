# `--state` took rows that were not meant

**State:** fixed.

**Found by.** The round's opening check of the clients.

**How it showed.** The rows of several versions were stacked, and an empty last line added a NULL to a table of one column.

**Cause.** `_version` was not looked at, and such a line can be a row.

**Fix.** Both are ambiguous, and are refused with the step that settles them.

**Test.** `tests/test_given_values.py::test_state_that_would_change_is_refused`.

**Cost.** None.
