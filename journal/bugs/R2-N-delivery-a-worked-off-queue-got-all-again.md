# N: A queue that was worked off got every version again

**State:** fixed.

**Found by.** The review of the fix for K13.

**How it showed.** The run's row of `baton_progress` was removed while the table was empty. All came again, though the receipt was still there.

**Cause.** The receipt was used only if the tables had rows of the run.

**Fix.** This cluster's own receipt puts the progress back by itself.

**Test.** `tests/test_delivery_histories.py::test_the_receipt_stands_in_for_the_progress_of_a_queue_that_was_worked_off`.

**Cost.** To have a run delivered anew, its receipt must be removed too.

**Left.** Another cluster's receipt does not, since to remove its rows and its progress is how a42355aa advises having a restored run's own rows
instead.
