# A CSV file's first row could still reach the catalog

**State:** fixed.

**Found by** the review of [the fix for S11](R2-S11-values-of-rows-reach-the-catalog.md).

**How it showed.** `arson.csv` had no header, and began with `Zabrowski,arson`. The workflow only counted its rows, and the catalog's files had the name.

**Cause.** `knows_header` in `submission/src/values.rs` took any word of the workflow's text, here one of the path, for a reference to a column.

**Fix.** The guess is gone: a first row counts as values unless the workflow has every word of it.

**Test.** `tests/test_catalog_values.py::test_nor_one_that_has_a_word_of_its_path`.

**Cost.** Most submissions with a CSV file take a write on each machine. If such a request is sent twice, the loser's small file stays until the run is deleted.
