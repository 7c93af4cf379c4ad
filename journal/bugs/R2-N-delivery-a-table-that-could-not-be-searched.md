# N: A table that could not be searched got no new run

**State:** fixed.

**Found by.** The review of the fix for K13.

**How it showed.** Delivery waited for good if a policy for `SELECT` raised, or a `statement_timeout` ended the scan.

**Cause.** The search for a run's earlier rows passed over errors of class 42 only.

**Fix.** A search that fails counts like one that the role may not make. Only a lost connection, a conflict, a lock or a shutdown is tried again.

**Test.** `tests/test_delivery_histories.py::test_a_table_that_cannot_be_searched_gets_a_new_run`.

**Cost.** Such a table gets a run's rows again if both its progress and its receipt are removed.
