# R2-A9: An Iceberg hint that lagged brought deleted rows back

**State:** fixed.

**Found by** the round's opening check of the connectors.

**How it showed.** With the hint one commit behind, a table had 2,671 rows for 2,137.

**Cause.** The hint was taken for the current version. A writer updates it after the commit, and may die in between.

**Fix.** `iceberg/hint.rs` lists the metadata. To make `vN.metadata.json` is to commit it, so the newest of those is
read, compressed or not. A gap after the hint, or a hint beyond the newest, is refused.

A file such as `00007-UUID.metadata.json` is written before a catalog accepts it, so the folder cannot show whether it
was committed. If there is one beyond the hint, the input counts as unsettled: it is tried again, and then refused with
that file's name. A workflow that gives a `version` is not affected.

**Test.** `tests/lake/test_lookups.py::test_the_newest_commit_is_read_whatever_the_hint_says`,
`test_a_hint_behind_a_file_that_a_catalog_may_have_committed_is_not_followed`.

**Cost.** One more listing at submission. While a rejected commit's file is the newest, such a table must be named by
its metadata file or its catalog.
