# N: A struct's cast by name is refused for what its positions would pair

**State:** fixed. **Against:** none.

**How it showed.** It was found by [an independent check](attempts-trust-recovery-and-late-summers.md). `CAST({a: said, b: n} AS STRUCT<a DATE, z DATE>)` is
refused, as if `n` became a date. The cast drops `b` and leaves `z` NULL, and did so before [numbers were looked for at every depth](N-functions-a-number-in-a-list-becomes-a-time.md).

**Cause.** If only some names match, `CAST` pairs fields by name and `TRY_CAST` by position. `casts_a_leaf` in `sql/src/lower/operation.rs` objects to either pairing.

**Fix.** `casts_a_leaf` is told which cast it checks.

**Test.** `test_a_cast_by_name_is_not_refused_for_a_number_that_it_drops` in `tests/test_functions.py`, which fails without the fix.

**Cost.** None.

**Attempts that failed.** None.
