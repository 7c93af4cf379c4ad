# Delivery skipped a table's `INSERT` rules

**State:** fixed.

**Found by.** The first independent check of the connectors.

**How it showed.** A rule that copies each row to an audit table copied none.

**Cause.** `COPY` applies no rules.

**Fix.** A table with such a rule gets `INSERT`, as a view does.

**Test.** `tests/lake/test_postgres_values.py::test_delivery_follows_a_tables_insert_rule`.

**Cost.** Delivery to such a table is slower.
