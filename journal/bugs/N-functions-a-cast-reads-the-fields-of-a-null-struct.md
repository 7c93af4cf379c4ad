# N: A cast reads the fields of a struct that is NULL

**State:** fixed. **Against:** P11.

**How it showed.** It was found by [an independent check](attempts-trust-recovery-and-late-summers.md). `CAST([pair] AS ARRAY<STRUCT<a DATE>>)` failed the run
with "Cannot cast string ''" where `pair` was NULL. So did the cast of such a struct itself, if its Parquet field was required or `nullif` had made it NULL.

**Cause.** The fields of a NULL struct may hold anything, and `convert_leaves` in `types/src/nested.rs` converts them all. That already failed a cast to
`TIMESTAMPTZ`. [A later fix](N-functions-a-zone-in-a-text-has-no-summer-after-2099.md) sent casts to `DATE` and `TIMESTAMP` the same way, which had worked.

**Fix.** `convert_leaves` gives a struct's NULLs to its fields first.

**Test.** `test_a_cast_does_not_read_the_fields_of_a_null_struct` in `tests/test_functions.py`, which fails without the fix.

**Cost.** A field that is converted is copied once more, if its struct has NULLs.

**Attempts that failed.** None.
