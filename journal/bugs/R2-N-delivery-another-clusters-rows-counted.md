# N: Another cluster's rows counted as delivered

**State:** fixed.

**Found by.** The first independent check of the operator's tools.

**How it showed.** After a second restore, or a return to the original, a table mixed two histories while the status said that all was delivered.
`delete` and `retain` removed versions of a restored run whose status said that it differed.

**Cause.** Receipts were compared only in a restored cluster, only beyond the backup, and only for the report. `delete` and `retain` asked for the
bare number.

**Fix.** One function gives every cluster and every caller the progress, with the receipt from the same query. Another cluster's versions count only
if they are the original's and in the backup, or have been compared.

**Test.** `tests/test_delivery_histories.py::test_the_rows_of_a_stand_in_are_compared_by_whoever_comes_next`,
`tests/test_delivery_histories.py::test_what_another_cluster_has_delivered_does_not_let_a_run_be_deleted`,
`tests/test_delivery_histories.py::test_a_restored_run_with_retain_is_compared_and_goes_on`.

**Cost.** The query for the progress reads twice as many rows.
