# The list denied a run whose delete had failed

**State:** fixed. **Found by:** the first independent check of the core.

**How it showed.** With too few machines `delete` failed, and the list lacked the run. After a restart of the catalog it was back.

**Cause.** The list went by a tombstone that was only staged.

**Fix.** Until the tombstone is confirmed, the list has the confirmed record.

**Test.** `test_a_run_is_listed_until_its_delete_is_confirmed` in `tests/faults/test_late_orders.py`.

**Cost.** None.
