# N: Structs with the same fields in another order can be refused

**State:** open. **Against:** none.

**Found by.** The author of [the fix of the wrong answer](N-sql-fields-in-another-order-were-cut.md) that this replaces.

**How it showed.** `{qty: 1, price: 2.5} UNION ALL {price: 3, qty: 4.5}` is refused at submission. Both fields should become a `DOUBLE`.

**Cause.** DataFusion finds no common type by name if the fields have the same types by place.

**Fix.** None. One side could be put in the other's order before coercion, in each place where values meet. Writing both in one order works.

**Test.** `tests/test_functions.py::test_such_fields_get_their_common_type` is expected to fail.

**Cost.** None.

**Attempts that failed.** None was made.
