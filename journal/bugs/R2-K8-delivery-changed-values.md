# K8: Delivery changed values in silence

**State:** fixed.

**Found by.** The project's own documents admitted it. The first independent check of the connectors found the last three.

**How it showed.** Nanoseconds were rounded, and U+0000 became U+FFFD. A table behind a view's trigger rounded 19.996, an empty list became `{}` in
`jsonb`, and 123456000000 became 123455995904 in a `real`.

**Cause.** The check of exactness compared values inside PostgreSQL, after both sides had lost the same digits, and looked only at the target's own
columns. The encoder replaced U+0000 on purpose.

**Fix.** Delivery waits in each case, and names the column. Columns that a view reads are checked too, if they have the same name and category.

**Test.** `tests/test_delivery_histories.py::test_a_value_that_postgresql_would_change_is_not_delivered`,
`tests/test_delivery_histories.py::test_nor_is_one_that_a_float_json_or_a_table_behind_a_view_would_change`.

**Cost.** No column of text holds U+0000, so one such value stops that run's delivery until a fork replaces it. A restored run cannot match a receipt
of a42355aa that covers such a value.

**Left.** What a trigger's own code does to a value, or a table that it writes to and no view reads, cannot be seen from outside.
