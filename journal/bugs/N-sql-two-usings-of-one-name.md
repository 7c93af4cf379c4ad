# N-sql: A name that two separate USINGs share was accepted

**State:** fixed. **Against:** P5.

**How it showed.** `SELECT k FROM a JOIN b USING (k), c JOIN e USING (k)` gave the `k` of one pair.

**Cause.** A patch qualified any name that was in two `USING`s.

**Fix.** [Names are bound once](../binding-names.md). Two shared columns have the name, so it is refused.

**Test.** `tests/cases/refused/ambiguous_names.yaml`.

**Cost.** None known.
