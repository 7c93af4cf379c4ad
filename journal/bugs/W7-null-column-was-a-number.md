# W7: To a rule, a bare NULL was a number

**State:** fixed. **Against:** P5.

**How it showed.** With `NULL AS code`, the rule `code = 'A1'` failed the run.

**Cause.** A rule saw the type in which the column is stored.

**Fix.** The column has no type in the rule's scope, and a predicate reads it as the constant NULL.

**Test.** `tests/cases/rules/names_as_after_where.yaml`.

**Cost.** None known.
