# N: A version without rows made a restored run differ

**State:** fixed.

**Found by.** The first independent check of the operator's tools.

**How it showed.** The restored run never delivered again, and was advised to remove its rows.

**Cause.** A receipt counted an empty version only if it was the last of its page. The comparison counted all.

**Fix.** Every version counts. A receipt of a42355aa is accepted if up to 24 empty versions explain the difference, which happens by chance once in
2^39. With more, the status says that it cannot be compared.

**Test.** `tests/test_delivery_histories.py::test_versions_without_rows_make_no_difference`.

**Cost.** None.
