# N: A table that a view only looked up stopped delivery

**State:** fixed.

**Found by.** The review of the fix for K8.

**How it showed.** Delivery waited, as a column of a table that got no row "would change a value".

**Cause.** Every column of the same name that a view read counted as a target.

**Fix.** One of another type counts only if a rule for inserts or a trigger of the view names its table, or if the view has a trigger and that table
has a `_uid`.

**Test.** `tests/test_delivery_histories.py::test_a_table_that_a_view_only_looks_up_changes_no_value`.

**Cost.** A table without `_uid` that a trigger reaches only through another function is not checked.
