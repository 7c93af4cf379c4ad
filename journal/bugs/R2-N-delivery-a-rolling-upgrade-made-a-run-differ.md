# N: A rolling upgrade made a restored run differ

**State:** fixed.

**Found by.** The review of the fix for the empty versions in receipts.

**How it showed.** A sink writer of a42355aa followed an upgraded one. After a restore the same rows differed, and the status advised removing them.

**Cause.** A receipt that this release had begun was believed to count every empty version, though a42355aa adds to it too.

**Fix.** Every receipt may lack empty versions.

**Test.** `tests/test_delivery_histories.py::test_versions_without_rows_make_no_difference`.

**Cost.** With over 24 empty versions to compare, a real difference is told as a receipt that cannot be compared. Delivery waits either way.
