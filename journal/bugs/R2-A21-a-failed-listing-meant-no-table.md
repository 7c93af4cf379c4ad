# R2-A21: A listing that failed meant that there was no table

**State:** fixed.

**Found by** the round's opening check of the connectors.

**How it showed.** While S3 throttled `_delta_log/`, a Delta table was read by its older Iceberg metadata. After one
`ExpiredToken`, a table's partition was read as plain files, with the dead ones.

**Cause.** The tests for a table gave a `bool`, and every refusal counted as an empty folder.

**Fix.** They give a `Result`, and `table::kind_at` tells the format. Inside the data root, a folder that may be a log
and cannot be listed is an error, in a bucket and on a disk.

Outside the data root, credentials often allow nothing. There S3's `AccessDenied`, twice in a row, still counts as no
table, as does a closed folder called `metadata`. So a data root that lies inside a table whose log the workers may
never list is read as plain files. Nothing that they can see tells it from a plain folder.

**Test.** `tests/lake/test_lookups.py::test_a_listing_that_fails_is_not_one_without_a_log`.

**Cost.** It first refused [credentials for one prefix](R2-N-lake-credentials-for-one-prefix-were-refused.md) of the data root.
