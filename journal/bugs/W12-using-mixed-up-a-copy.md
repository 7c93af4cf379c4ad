# W12: USING mixed up a column that is selected twice

**State:** fixed. **Against:** P5.

**How it showed.** After a right join, `id` changed places with `id AS audited`.

**Cause.** Lowering found the shared column by the identity of its value.

**Fix.** [Names are bound once](../binding-names.md). Lowering knows nothing of `USING` any more.

**Test.** `tests/cases/sql/names_of_using.yaml`.

**Cost.** None known.
