# A concurrent refresh of a materialized view refused a submission

**State:** fixed.

**Found by.** The second independent check of inputs and clients.

**How it showed.** While a job kept refreshing a view `CONCURRENTLY`, every attempt ended with "a table was reloaded or altered". It came with the fix for A2.

**Cause.** Any new version of a row of `pg_class` counted as a rewrite. That refresh writes one, but changes the view's rows like any transaction.

**Fix.** A materialized view counts as rewritten only if the newest catalog gives it another file or name.

**Test.** `tests/lake/test_postgres_values.py::test_a_view_that_is_refreshed_concurrently_is_read_at_the_first_attempt`.

**Cost.** None.
