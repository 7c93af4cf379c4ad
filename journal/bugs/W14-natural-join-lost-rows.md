# W14: A natural outer join without a shared column lost rows

**State:** fixed. **Against:** P5.

**How it showed.** Beside an empty table, it gave no rows.

**Cause.** DataFusion made it an inner cross join.

**Fix.** [Names are bound once](../binding-names.md). Such a join is `ON true`.

**Test.** `tests/cases/sql/names_of_using.yaml`.

**Cost.** None known.
