# W2: A sort key in a subquery meant the outer column

**State:** fixed. **Against:** P5.

**How it showed.** `ORDER BY id DESC LIMIT 1` in a subquery over a join gave the first row, not the last.

**Cause.** DataFusion looked in the select list and the `FROM` together, found the name ambiguous, and looked further out.

**Fix.** [Names are bound once](../binding-names.md). A key that names an item becomes its position.

**Test.** `tests/cases/sql/names_in_subqueries.yaml`.

**Cost.** None known.
