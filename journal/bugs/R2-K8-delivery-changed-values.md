# K8: Delivery changed values in silence

**State:** fixed; nanoseconds are rounded as PostgreSQL rounds them, which is no fault.

**Found by.** The project's own documents admitted it. The first independent check of the connectors found the last three.

**How it showed.** Nanoseconds were rounded, and U+0000 became U+FFFD. A table behind a view's trigger rounded 19.996, an empty list became `{}` in
`jsonb`, and 123456000000 became 123455995904 in a `real`.

**Cause.** The check of exactness compared values inside PostgreSQL, after both sides had lost the same digits, and looked only at the target's own
columns. The encoder replaced U+0000 on purpose.

**Fix.** U+0000 is [an error of its iteration](../lost-marks-and-misleading-outcomes.md). Nanoseconds are [counted in the status](R2-N-delivery-a-nanosecond-stopped-batons-own-table.md); to wait at them stopped plain use.
In the other cases delivery waits, and names the column. Columns that a view may write to are checked too.

**Test.** `tests/test_delivery_histories.py::test_values_that_postgresql_has_no_type_for_are_counted_and_hold_up_no_row`,
`tests/test_delivery_histories.py::test_no_value_is_delivered_that_a_float_json_or_a_table_behind_a_view_would_change`.
`test_a_nanosecond_is_rounded_as_postgresql_rounds_it`, and `tests/test_delivery_waits.py::test_a_text_with_u_0000_fails_its_iteration_and_a_fork_goes_on`.

**Cost.** One U+0000 stops a live run, until a fork removes it. Whoever needs nanoseconds casts the column to `VARCHAR`.

**Left.** What a trigger's own code does to a value, or a table that it writes to and no view reads, cannot be seen from outside.
