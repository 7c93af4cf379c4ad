# N-sql: A rule in the ORDER BY of a union did not see computed columns

**State:** fixed. **Against:** P5.

**How it showed.** The run failed with "there is no column". An independent check found it. It came with [the binding of
names](../binding-names.md).

**Cause.** A rule saw only columns that have a table, and those that a `USING` shares.

**Fix.** It also sees the columns of a set operation that have no table.

**Test.** `tests/cases/rules/sorting_a_union.yaml`.

**Cost.** None known.
