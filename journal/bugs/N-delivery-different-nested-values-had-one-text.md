# N: Different structs, maps and nested lists became the same text in PostgreSQL

**State:** fixed. **Against:** P12, P64.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** `[['Smith, John']]` and `[['Smith', 'John']]` were delivered alike, and so were the text `'NULL'` and a NULL. A claimant's free text could pass for another entry of a map.

**Cause.** Arrow's formatter, which made the text, quotes nothing.

**Fix.** Texts and bytes inside such a value stand between double quotes, with a backslash before each quote and backslash (`types/src/text.rs`).

**Test.** `names`, `person` and `notes` in `tests/test_types.py::test_postgres_gets_each_value`.

**Cost.** The format of such a column has changed.

**Attempts that failed.** None.
