# W20: INTERSECT and EXCEPT kept the left side's type

**State:** fixed. **Against:** P2 P5.

**How it showed.** `'7'` and `'007'` were copies of one row, and which one `EXCEPT ALL` kept depended on timing.

**Cause.** The rows were compared in the common type, and given in that of the left side.

**Fix.** Both sides are first cast to [the types of their union](../binding-names.md). Copies are numbered with `-0.0` first.

**Test.** `tests/cases/sql/set_operations_of_two_types.yaml`.

**Cost.** Such a result can have another type than before. Text beside a number is now compared as text, as in `UNION`.
