# W17: LATERAL took another query's column or type

**State:** fixed. **Against:** P5.

**How it showed.** `unnest([t.rate])` cast 2.5 to the type of another `t`, and a bare name meant a query further out.

**Cause.** DataFusion merges the schemas of several queries for a lateral table.

**Fix.** [Names are bound once](../binding-names.md). No two of the merged columns have one name.

**Test.** `tests/cases/sql/names_in_subqueries.yaml`.

**Cost.** None known.
