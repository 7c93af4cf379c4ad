# N: A struct that is compared with a row is accepted, and fails the run

**State:** open. **Against:** P11.

**How it showed.** For a column `pair` with the fields `a` and `b`, `pair = (2, 'y')` passes submission. The run then fails with
"there is no field name overlap". So do `<` and `IN`. No answer is wrong, and `pair = {a: 2, b: 'y'}` works.

**Cause.** A row's fields are named `c0` and `c1`. Coercion pairs them with the struct's by place, but the cast that it adds goes by name.
The check of casts at submission asks Arrow, which takes either.

**Fix.** None yet. `check_cast` in `sql/src/lower/operation.rs` could refuse a `CAST` between structs that share no name, at any depth.

**Test.** `test_a_struct_is_compared_with_a_row_or_refused_at_submission` in `tests/test_functions.py`, which is expected to fail.

**Cost.** None.

**Attempts that failed.** None.
