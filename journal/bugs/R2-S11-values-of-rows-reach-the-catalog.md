# S11: values of rows reach the catalog (K21)

**State:** open.

**Found by:** the round's opening check of security.

**How it showed.** The catalog's files had a model's categories, the key of a `why --not`, a number within cents of a column's maximum, and the first
row of a CSV file without a header.

**Cause.** A submission is stored in the catalog, with its models, its queries, and its inputs' columns and bounds.

**Fix.** None has been attempted yet. Submissions could be kept among a run's files, with only their digests in the catalog.

**Test.** The four tests in `tests/test_open_leaks.py` whose names begin with `test_the_catalog`, expected to fail.

**Cost.** None so far.
