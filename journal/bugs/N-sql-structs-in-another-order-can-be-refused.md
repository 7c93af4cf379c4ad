# N: Structs with the same fields in another order could be refused

**State:** fixed. **Found by:** the author of [the fix of the wrong answer](N-sql-fields-in-another-order-were-cut.md) that this replaced.

**How it showed.** `{qty: 1, price: 2.5} UNION ALL {price: 3, qty: 4.5}` was refused at submission. Both fields should become a `DOUBLE`.

**Cause.** DataFusion finds no common type by name if the fields have the same types by place.

**Fix.** Where such values meet, each is put in the order of the first before coercion.

**Test.** `tests/test_functions.py::test_fields_in_another_order_get_their_common_type`. It replaces a test that demanded the refusal.

**Cost.** None.
