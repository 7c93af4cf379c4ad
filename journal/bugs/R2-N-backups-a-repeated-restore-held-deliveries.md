# N: A repeated `restore` undid `allow-delivery`

**State:** fixed.

**Found by.** The round's opening check of backups, by reading.

**How it showed.** Delivery stopped again after the same `restore` command.

**Cause.** Each restore wrote the hold anew.

**Fix.** Only the first does. The entry changes by compare-and-swap.

**Test.** `tests/test_delivery_histories.py::test_a_repeated_restore_leaves_delivery_allowed`.

**Cost.** None.
