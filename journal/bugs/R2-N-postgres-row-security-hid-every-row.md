# Row-level security without a policy gave an empty input

**State:** fixed.

**Found by.** The round's opening check of the connectors.

**How it showed.** A table of three rows was read as empty.

**Cause.** PostgreSQL shows no row to a role that no policy names.

**Fix.** Such a table is refused. Rows that a policy hides stay hidden, as its owner means them to.

**Test.** `tests/lake/test_postgres_values.py::test_a_table_whose_rows_no_policy_shows_is_refused`.

**Cost.** None. A view gives what its owner may see, and is not examined.
