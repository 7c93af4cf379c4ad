# N: A struct that is compared with a row is accepted, and fails the run

**State:** fixed. **Against:** P11.

**Found by.** [An independent check](attempts-made-up-times-and-deep-queries.md).

**How it showed.** For a column `pair` with the fields `a` and `b`, `pair = (2, 'y')` passes submission. The run then fails with
"there is no field name overlap". So do `<` and `IN`. No answer is wrong, and `pair = {a: 2, b: 'y'}` works.

**Cause.** A row's fields are named `c0` and `c1`. Coercion pairs them with the struct's by place, but the cast that it adds goes by name.
The check of casts at submission asks Arrow, which takes either.

**Fix.** A value first gets the names of the fields that it is paired with (`sql/src/algebra/fields.rs`). That also mends `CASE`, set operations,
joins, subqueries, `greatest`, `nullif`, the default of `lag`, and a `CAST` of a row, all of which failed in the same way. A cast whose fields
do not fit is refused at submission. `coalesce`, `VALUES` and the functions of lists still refuse structs with other names there.

**Test.** `test_a_struct_meets_a_row_by_place` and `test_a_cast_whose_fields_do_not_fit_is_refused_at_submission` in `tests/test_functions.py`,
which fail without the fix.

**Cost.** None.

**Attempts that failed.** None.
