# N: Structs that shared only some names lost a field where they met

**State:** fixed. **Against:** P5, P11.

**Found by.** The author of the fix of [a struct that is compared with a row](N-sql-a-struct-compared-with-a-row-fails-the-run.md).

**How it showed.** A `UNION` of `{a: 1, b: 'x'}` and `{a: 2, c: 'y'}` gave `{a: 2, b: NULL}` for the second, without a word. So did `CASE` and the default
of `lag`. Comparisons and joins saw that NULL too.

**Cause.** Coercion pairs such fields by place, but the cast that it adds goes by name if it finds one.

**Fix.** The value first gets the other side's names (`sql/src/algebra/fields.rs`). A `CAST` that the query has written still goes by name.

**Test.** `test_structs_that_share_only_some_names_lose_no_field_where_they_meet` in `tests/test_functions.py`, which fails without the fix.

**Cost.** Structs with a shared name at different places, and other names that differ, are refused. They had lost a field.

**Attempts that failed.** At first all fields went by place if one name differed. An independent tester showed that `{id, amount, note}` and `{amount, id, memo}` then swapped
their values. Next the shared names kept their values, and another tester showed that the types still went by place, so 2.5 became 2. Such structs are now refused, whatever the case of the names,
which the test after that one shows.
