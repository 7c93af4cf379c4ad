# R2-A21: A listing that failed meant that there was no table

**State:** fixed; no fix is possible for a log that is wholly hidden.

**Found by** the round's opening check of the connectors.

**How it showed.** While S3 throttled `_delta_log/`, a Delta table was read by its older Iceberg metadata. After one
`ExpiredToken`, a table's partition was read as plain files, with the dead ones.

**Cause.** The tests for a table gave a `bool`, and every refusal counted as an empty folder.

**Fix.** They give a `Result`, and `table::kind_at` tells the format. Inside the data root, a folder that may be a log
and cannot be listed is an error, in a bucket and on a disk.

Outside the data root, credentials often allow nothing. There S3's `AccessDenied`, twice in a row, still counts as no
table, as does a closed folder called `metadata`. But a policy may allow more reading than listing, so in a bucket the first commit, `_last_checkpoint` and
the version hint are asked for by name. A data root inside a table of which the workers may see none of these is read as plain files: nothing tells it from a plain folder.

**No fix is left.** The data files cannot tell: Delta's have no mark, and Iceberg's keep theirs when they are copied out. `test_a_log_that_may_be_read_but_not_listed_shows_that_the_data_root_is_in_a_table`
puts the same files into a table's partition and into a plain folder. With all else denied, both give the same answer to every request. To refuse the one is to refuse all credentials that are for one prefix.

**Test.** In `tests/lake/test_lookups.py`, `test_a_listing_that_fails_is_not_one_without_a_log` and
`test_a_log_that_may_be_read_but_not_listed_shows_that_the_data_root_is_in_a_table`.
`test_a_partition_passes_for_plain_files_if_its_log_may_be_neither_listed_nor_read` shows the rest.

**Cost.** Three requests for each folder above those that may be listed. It first refused [credentials for one prefix](R2-N-lake-credentials-for-one-prefix-were-refused.md) of the data root.
