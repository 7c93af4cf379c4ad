# A failed amendment took effect after later orders

**State:** fixed. **Found by:** the first independent check of the core.

**How it showed.** A frozen worker held an amendment whose command had failed. It wrote it after an acknowledged pause and resume, and 990 claims were flagged for 400.

**Cause.** The count of orders that the client quoted was thrown away.

**Fix.** Any other order voids a request that quotes a count. A client that is still there quotes the new one.

**Test.** `test_an_amendment_that_was_held_up_is_void_after_another_order` in `tests/faults/test_late_orders.py`.

**Cost.** Amendments that race each other are sent again.

The review of this fix found that the console quoted no count. It does.
