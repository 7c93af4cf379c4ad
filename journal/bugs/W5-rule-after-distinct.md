# W5: After DISTINCT, a rule named the select list

**State:** fixed. **Against:** P5.

**How it showed.** In the `ORDER BY` of a `SELECT DISTINCT`, a rule tested the selected columns.

**Cause.** Lowering took the result of `DISTINCT` for the `FROM`.

**Fix.** [Names are bound once](../binding-names.md). A call that is also selected means that item. One that is not is
refused, as any other such key is.

**Test.** `tests/cases/rules/names_as_after_where.yaml`.

**Cost.** None known.
