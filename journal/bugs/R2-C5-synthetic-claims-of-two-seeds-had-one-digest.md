# R2-C5: Synthetic claims of two seeds had one digest in `show`

**State:** fixed. **Against:** P125.

**Found by** the round's opening check of the clients.

**How it showed.** Two runs with equal digests had other outputs.

**Cause.** The digest had only the paths, sizes and contents of files. Synthetic rows are made from the data root. Likewise all Kafka
topics had one digest, and an Iceberg table kept its digest when its columns were renamed.

**Fix.** `Snapshot::shown_digest` adds the number of claims and the seed, a topic's id, first offsets and timetable, and a table's columns.
`identity` stays as it is, since the digests of batches are stored.

**Test.** `tests/test_pinned_columns.py::test_synthetic_claims_have_one_digest_only_if_they_have_the_same_rows`.

**Cost.** `show` gives such inputs other digests than a42355aa did, also for old runs.
