# N: A nanosecond or a U+0000 stopped delivery to Baton's own table

**State:** fixed.

**Found by.** The review of the fix for K8.

**How it showed.** `avg(closed - opened)` over whole seconds, in a file from pandas, was refused by the table that Baton had made for it. One U+0000
held up all later versions.

**Cause.** Delivery waited at values that no fitting type of PostgreSQL holds.

**Fix.** They arrive as the manual of a42355aa has it: rounded to microseconds, or with U+FFFD. Each is counted in the same transaction. The status
has `values_adjusted`, and `run`, Python and the console tell of it. A column of text keeps nanoseconds.

**Test.** `tests/test_delivery_histories.py::test_values_that_postgresql_has_no_type_for_are_counted_and_hold_up_no_row`.

**Cost.** Those values are exact only in the saved versions.

**Not taken.** To make such columns text would take the type from every timestamp of pandas, and would help neither a table that exists nor U+0000.
