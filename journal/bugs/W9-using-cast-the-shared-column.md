# W9: USING cast the shared column to one side's type

**State:** fixed. **Against:** P5.

**How it showed.** A full join of an `INT` and a `DOUBLE` gave 2 for 2.5.

**Cause.** Lowering put the merged value in place of both columns, and DataFusion's schema kept their types.

**Fix.** [Names are bound once](../binding-names.md). Each side keeps its column, and that of a full join is an ordinary
`coalesce`.

**Test.** `tests/cases/sql/names_of_using.yaml`.

**Cost.** None known.
