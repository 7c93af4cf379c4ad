# N: A NULL inside a list or a struct had two places in the order

**State:** fixed. **Against:** P5.

**How it showed.** Let `n` be 1, 2 and NULL. `[n] >= ALL (SELECT [n] FROM t)` was true for all three rows, and `[n] <= (SELECT max([n]) FROM t)`
was false for two. `greatest` and `least` of `{a: NULL}` and `{a: 1}` both gave `{a: 1}`.

**Cause.** To `ORDER BY`, `min`, `max` and `least` such a NULL is greater than any value. To DataFusion's `<` and `greatest` it is less.
`ANY` and `ALL` compare with a `min` or a `max`, so they mixed the two orders.

**Fix.** `<`, `<=`, `>`, `>=` and `greatest` use the order of `ORDER BY` (`columns/src/plain/compare.rs`). It is also DuckDB's.

**Test.** `test_a_null_inside_a_list_or_a_struct_is_last_in_every_order` in `tests/test_functions.py`, which fails without the fix.

**Cost.** Such comparisons change their answers.

**Attempts that failed.** None.
