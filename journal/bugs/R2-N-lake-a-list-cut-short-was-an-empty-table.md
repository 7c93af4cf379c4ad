# R2-N: A list of manifests that was cut short gave an empty table

**State:** fixed, and open for a snapshot without totals.

**Found by** the review of the lake readers that followed A3.

**How it showed.** An Iceberg table whose list ended after its header was read as having no rows. One that ended between two later blocks lacked files.

**Cause.** Avro marks no end, and nothing records the list's size.

**Fix.** A snapshot is refused if its manifests have fewer files than its summary counts. A miscount is handed down from one summary to the next,
so as many may lack as did in its parent.

**Test.** In `tests/lake/test_lookups.py`, `test_a_list_of_manifests_that_ends_after_its_header_is_no_empty_table`,
`test_nor_is_one_that_ends_between_two_blocks_a_smaller_table` and `test_but_an_earlier_writer_may_have_miscounted`.
`test_a_cut_list_is_refused_though_its_snapshot_has_no_totals` is expected to fail.

**Cost.** A sound snapshot is refused if its own writer has counted too many files, or an earlier one has and its parent has expired. The next commit can be read again.
The totals are optional, and without them nothing tells a cut list from a whole one.
