# A placeholder among numbers or dates was never NULL

**State:** fixed; among words or codes it is no fault. [Other rules](../files-decided-once.md) have replaced the fix and the tests below. **Found by:** the fourth independent check of clients and connectors.

**How it showed.** In a file that had `NULL` for missing values, `police_report IS NULL` flagged 0 of 2 claims, `count(paid)` gave 4 for 2, and claims without a number joined each other.

**Cause.** The column was known to be in doubt, but only comparisons and orders were refused.

**Fix.** The doubt notes that the column has a placeholder. A test for NULL, a `count`, and an equality of two such columns are then refused, with the option `nulls`. As before a cast, a query that examines the column as text settles it.

**Left.** Among words or zero-padded codes there is no doubt, as `NA` or `None` may well be meant. Any function of the column counts as examining it. Earlier releases' pins have no such note.

**Test.** `tests/test_csv_placeholders.py`. `test_nor_among_codes_or_words` is expected to fail.

**Cost.** Such a workflow needs `nulls` or a declared `VARCHAR`, and an upgraded run pauses at its next refresh of that file.
