# R2-A14: Spark's checksum files hid an Iceberg table in S3

**State:** fixed.

**Found by** the round's opening check of the connectors.

**How it showed.** The table's folder was refused, and the glob that the message advised gave 150 rows for 50.

**Cause.** Only the first 16 keys of `metadata/` were looked at, and names with a dot come first.

**Fix.** `Store::has_name_at` lists a folder until it finds a name of Iceberg's, or to its end.

**Test.** `tests/lake/test_lookups.py::test_every_folder_of_an_iceberg_table_is_part_of_it_also_behind_checksums`.

**Cost.** A folder called `metadata` that is no table's is listed whole, without the folders in it.
