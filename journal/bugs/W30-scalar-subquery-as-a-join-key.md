# W30: `x = (subquery)` failed for an error that no row met

**State:** fixed. **Against:** P15.

**How it showed.** `WHERE amount > 1000 AND region = (SELECT region FROM focus)` failed the run if `focus` had two rows,
although no claim was over 1000.

**Cause.** A scalar subquery is joined to the rows, and the equality then became a key of that join. A row with an error for
a key is paired with a row of errors, so the subquery's own row became a failed row.

**Fix.** An equality of which one side consists of subqueries is lowered as `NOT (a <> b)`, which is never taken for a key,
in any kind of join. It gets its usual form back once the keys are chosen. Also, the joins of a derived table are sealed: a
condition of the query around it no longer becomes one of their keys. The optimizer still makes a key of either where it
cannot be an error.

**Test.** `tests/cases/errors/scalar_subquery_is_no_key.yaml`. The random workflows of `tests/generator/corners.py` have
this kind too.

**Cost.** In an outer join or an `EXISTS`, such an equality is tested for each pair that the other keys give. If there are
none, that is every pair. It was not measured.
