# W6: A rule in a derived table named the table before it

**State:** fixed. **Against:** P5.

**How it showed.** `FROM limits l, (SELECT rule_score(rules)) s` scored the rows of `limits`.

**Cause.** Lowering gave a rule the nearest `FROM`, and left a join's left side visible to a table that is not lateral.

**Fix.** [Names are bound once](../binding-names.md). Each call records the columns that are in scope where it is written.

**Test.** `tests/cases/rules/names_as_after_where.yaml`.

**Cost.** None known.
