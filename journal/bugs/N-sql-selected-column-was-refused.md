# N-sql: Three ways to name a selected column were refused

**State:** fixed. **Against:** P5.

**How it showed.** These ran until [names were bound once](../binding-names.md), as an independent check found: a selected
`c.provider` that another table has too, named without its table in the window of a `QUALIFY` or inside an aggregate; `ORDER
BY k` with both sides of a `USING (k)` selected; and `SELECT b.k FROM a JOIN b USING (k) GROUP BY k`.

**Cause.** The arguments of a call did not look at the select list to settle an ambiguous name. Two items of one name were
always ambiguous. A shared name meant only the left side's column.

**Fix.** Calls settle it as their clause does. Among items, the shared column comes first. After an inner join, the selected
right side becomes a key too.

**Test.** `tests/cases/sql/names_of_items.yaml`.

**Cost.** The right side's column is still refused where only a `ROLLUP` has the shared one, and so is the shared one where
only the right side's is a key. DuckDB refuses both.
