# A CSV file's first row could still reach the catalog

**State:** fixed.

**Found by** the review of [the fix for S11](R2-S11-values-of-rows-reach-the-catalog.md).

**How it showed.** `arson.csv` had no header, and began with `Zabrowski,arson`. The workflow only counted its rows, and the catalog's files had the name.

**Cause.** `knows_header` in `submission/src/values.rs` took any word of the workflow's text, here one of the path, for a reference to a column.

**Fix.** The words of the input's path do not count.

**Test.** `tests/test_catalog_values.py::test_nor_one_that_has_a_word_of_its_path`. Its case with an alias is expected to fail.

**Cost.** A few more submissions are files.

**Attempts that failed.** To take every first row for values, or each that has a word which the workflow lacks. Nearly every submission with a CSV file is then a file.
The simulator found stray ones after faults, probably of requests that were sent twice, which stay until their run is deleted.

**Later.** The guess is gone: [the catalog is encrypted whole](../encrypting-the-catalog.md).
