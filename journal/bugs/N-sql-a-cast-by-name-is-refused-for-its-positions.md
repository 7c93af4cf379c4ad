# N: A struct's cast by name is refused for what its positions would pair

**State:** open. **Against:** none.

**How it showed.** It was found by [an independent check](attempts-trust-recovery-and-late-summers.md). `CAST({a: said, b: n} AS STRUCT<a DATE, z DATE>)` is
refused, as if `n` became a date. The cast drops `b` and leaves `z` NULL, and did so before [numbers were looked for at every depth](N-functions-a-number-in-a-list-becomes-a-time.md).

**Cause.** If only some names match, `CAST` pairs fields by name and `TRY_CAST` by position. `casts_a_leaf` in `sql/src/lower/operation.rs` objects to either pairing.

**Fix.** None yet. Build the struct with the fields that are wanted. `casts_a_leaf` could be told which cast it checks.

**Test.** `test_a_cast_by_name_is_not_refused_for_a_number_that_it_drops` in `tests/test_functions.py`, which is expected to fail.

**Cost.** None.

**Attempts that failed.** None was made. It was found too late for a change to be tested.
