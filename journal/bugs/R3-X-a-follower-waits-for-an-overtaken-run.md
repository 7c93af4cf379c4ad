# `status --follow` never returns for a restored run that has ended before its original did

**State:** fixed. It came with the fix for a restored run that hid its original's deliveries.

**Found by.** The fix's own review, and shown by an independent check.

**How it shows.** A run is backed up at version 2 and delivers version 3. Restored, it fails or is cancelled at version 2. `baton status RUN --follow` shows the warning, and waits for ever.

**Cause.** The warning is the delivery's `reason`, and `Delivery::backlog` takes any reason for a doubt that will pass.

**Fix.** The delivery says that this is its only reason (`is_overtaken`), and that is no doubt.

**Test.** `tests/test_delivery_histories.py::test_a_restored_run_that_ends_before_its_original_did_says_so`.
