# R2-N: A list of manifests that was cut short gave an empty table

**State:** fixed; without counts it is a valid empty list, and no fault.

**Found by** the review of the lake readers that followed A3.

**How it showed.** An Iceberg table whose list ended after its header was read as having no rows. One that ended between two later blocks lacked files.

**Cause.** Avro marks no end, and nothing records the list's size.

**Fix.** A snapshot is refused if its manifests have fewer files than its summary counts. A miscount is handed down from one summary to the next,
so as many may lack as did in its parent. Without totals it must have the data files that it says it has added, and if it is an append, those of its parent too.

**Test.** In `tests/lake/test_lookups.py`, `test_a_list_of_manifests_that_ends_after_its_header_is_no_empty_table`,
`test_nor_is_one_that_ends_between_two_blocks_a_smaller_table` and `test_but_an_earlier_writer_may_have_miscounted`.
Without totals, `test_an_append_without_totals_must_have_its_parents_files_and_its_own`. `test_a_list_that_is_cut_to_nothing_is_an_empty_one_if_its_snapshot_has_no_counts` shows what is left.

**Cost.** A sound snapshot is refused if its own writer has counted too many files, or an earlier one has and its parent has expired. The next commit can be read again.

**Left.** All counts are optional. Without totals nothing bounds what an overwrite or a delete has kept, and without any count nothing bounds what an append has added.
A first append whose list is cut after its header has the very metadata of a sound append of no rows. Manifests that no list names prove nothing, as a failed commit leaves such.
