# W1: A shared column in a subquery meant the outer query's

**State:** fixed. **Against:** P5.

**How it showed.** `id IN (SELECT id FROM a JOIN b USING (id))` kept every row.

**Cause.** DataFusion found the name twice in the subquery, and so looked further out.

**Fix.** [Names are bound once](../binding-names.md). The shared column is one column, and a name that is really ambiguous is
refused.

**Test.** `tests/cases/sql/names_in_subqueries.yaml` and `tests/cases/refused/ambiguous_names.yaml`.

**Cost.** None known.
