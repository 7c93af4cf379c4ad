# N-sql: A subquery cast an outer column to the type of a union's first side

**State:** fixed. **Against:** P5.

**How it showed.** Over `(SELECT 1 AS x UNION ALL SELECT 2.5) t`, a subquery read `t.x` as 2.

**Cause.** DataFusion copies the type into the reference before coercion.

**Fix.** `sql/src/query/relations.rs` gives a table that subqueries refer to its coerced types first.

**Test.** `tests/cases/sql/names_in_subqueries.yaml`.

**Cost.** Such a table is coerced twice at submission.
