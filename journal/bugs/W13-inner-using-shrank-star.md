# W13: An inner USING took a column out of the outer `*`

**State:** fixed. **Against:** P5.

**How it showed.** `SELECT DISTINCT *` lacked `b.id` if a subquery had joined its own `a` and `b` with `USING (id)`.

**Cause.** DataFusion collects the shared columns of the whole plan, by name.

**Fix.** [Names are bound once](../binding-names.md). DataFusion sees neither `*` nor `USING`.

**Test.** `tests/cases/sql/names_of_using.yaml`.

**Cost.** None known.
