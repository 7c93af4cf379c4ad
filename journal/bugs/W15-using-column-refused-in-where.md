# W15: A shared column was refused in WHERE

**State:** fixed. **Against:** P5.

**How it showed.** `JOIN b USING (k) WHERE k > 2` was called ambiguous.

**Cause.** DataFusion checks `WHERE` and `ON` without the shared columns.

**Fix.** [Names are bound once](../binding-names.md).

**Test.** `tests/cases/sql/names_of_using.yaml`.

**Cost.** None known.
