# W10: In HAVING and QUALIFY, a shared column meant the alias

**State:** fixed. **Against:** P5.

**How it showed.** `HAVING max(day) >= 10` tested the item `day / 7 AS day`.

**Cause.** DataFusion found the name twice in the `FROM`, and so tried the select list.

**Fix.** [Names are bound once](../binding-names.md).

**Test.** `tests/cases/sql/names_of_using.yaml`.

**Cost.** None known.
