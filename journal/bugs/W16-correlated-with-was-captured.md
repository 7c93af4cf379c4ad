# W16: A correlated WITH query named a table where it was read

**State:** fixed. **Against:** P5.

**How it showed.** Its `claims.provider` meant an inner `claims`, and not the outer row.

**Cause.** Lowering looked the name up around the place that read the query.

**Fix.** [Names are bound once](../binding-names.md). The two tables have different names.

**Test.** `tests/cases/sql/names_in_subqueries.yaml`.

**Cost.** None known.
