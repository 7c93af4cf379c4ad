# N: Structs with the same fields in another order were cut to each other's types

**State:** fixed. **Against:** P5.

**Found by.** An independent tester of [the fix for structs with other names](N-sql-structs-that-met-lost-a-field.md).

**How it showed.** `{qty: 1, price: 2.5} UNION ALL {price: 3, qty: 4.5}` gave a `qty` of 4, without a word. So did `CASE`, and `IN` matched falsely.

**Cause.** DataFusion takes two structs for one type if their fields have the same types by place. Its cast then goes by name.

**Fix.** Such a cast is refused at submission (`misplaced_name` in `sql/src/algebra/fields.rs`). The query has a sound meaning, so [that refusal is a bug of its own](N-sql-structs-in-another-order-can-be-refused.md).

**Test.** `tests/test_functions.py::test_fields_in_another_order_are_not_cut_to_each_others_types`.

**Cost.** That refusal.

**Attempts that failed.** None.
