# A view gave old rows with a function's new body

**State:** fixed.

**Found by.** The review of the fixes for PostgreSQL inputs.

**How it showed.** One transaction changed a table and a view's function during a copy, which then had rows that the view never had.

**Cause.** The check for new definitions left out `pg_proc`.

**Fix.** If a view or a policy that was read uses a function or an operator that is not built in, any replaced function makes the copy begin
again.

**Test.** `tests/lake/test_postgres_values.py::test_a_table_that_is_being_reloaded_is_of_the_others_moment`.

**Cost.** An unrelated function can cost another attempt.
