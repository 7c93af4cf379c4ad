# R2-A15: A partition of a table that was migrated to Iceberg gave deleted rows

**State:** fixed.

**Found by** the round's opening check of the connectors.

**How it showed.** `claims/year=2026/` gave its 100 old rows, where the table had 65.

**Cause.** Iceberg's metadata was looked for only beside a folder called `data`.

**Fix.** It is looked for in every folder above an input, as a Delta log is.

**Test.** `tests/lake/test_lookups.py::test_every_folder_of_an_iceberg_table_is_part_of_it_also_behind_checksums`.

**Cost.** In S3, four listings for each folder above an input, in place of three.
