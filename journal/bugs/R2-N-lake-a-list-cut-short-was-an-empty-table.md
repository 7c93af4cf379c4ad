# R2-N: A list of manifests that was cut short gave an empty table

**State:** fixed.

**Found by** the review of the lake readers that followed A3.

**How it showed.** An Iceberg table whose list ended after its header was read as having no rows.

**Cause.** Avro marks no end, and nothing records the list's size.

**Fix.** An empty list is refused if the snapshot's summary counts files.

**Test.** `tests/lake/test_lookups.py::test_a_list_of_manifests_that_ends_after_its_header_is_no_empty_table`.

**Cost.** None. A long list that is cut exactly between two later blocks still goes unnoticed, for the reason in
[iceberg.md](../iceberg.md).
