# N-sql: A field of a computed struct was taken for a column of an outer table

**State:** fixed. **Against:** P5.

**How it showed.** Under `FROM claims c`, `EXISTS (SELECT 1 FROM (SELECT items[1] AS c FROM visits) v WHERE c.id = 1)` tested
the id of the claim. An independent check found it. It came with [the binding of names](../binding-names.md).

**Cause.** Only a table's own struct, or one that was written out, was known to have fields.

**Fix.** A column that is computed from any struct counts as one (`names/structs.rs`).

**Test.** `tests/cases/sql/names_of_fields.yaml`.

**Cost.** If such a column is no struct, and has the name of an outer table, the subquery cannot name that table. It is
refused, and needs another alias.
