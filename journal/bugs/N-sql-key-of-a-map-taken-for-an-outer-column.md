# N-sql: A key of a map was taken for a column of an outer table

**State:** fixed. **Against:** P5.

**How it showed.** Under `FROM claims tags`, `EXISTS (SELECT 1 FROM visits WHERE tags.id = 1)` tested the id of the claim, although
`visits` has a map `tags`. An independent check of [the fix for structs](N-sql-field-taken-for-an-outer-column.md) found it. It
came with [the binding of names](../binding-names.md).

**Cause.** `a.b` also reads the key of a map, but only structs were known to have fields.

**Fix.** A map counts as a struct (`names/structs.rs`).

**Test.** `a_map` and `made_map` in `tests/cases/sql/names_of_fields.yaml`.

**Cost.** As for structs: a column that is computed from a map hides an outer table of its name, which then needs another alias.
