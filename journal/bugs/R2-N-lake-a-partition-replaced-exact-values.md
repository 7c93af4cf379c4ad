# A coarser partition value replaced a file's own

**State:** fixed.

**Found by** the second independent check of the inputs and clients.

**How it showed.** After a delete by PyIceberg, the 0.1 of a `DOUBLE` partition column was 0.10000000149. In a plain folder `date=2024-01-01/`, the files' timestamps `date` became midnight.

**Cause.** A partition's value always came before the file's column. PyIceberg rounds it to a float when it writes a manifest again.

**Fix.** Such a `DOUBLE` is read from each file whose statistics show that it has the column. A plain folder [must agree with its files](R2-N-lake-a-folder-shadowed-its-files-column.md).

**Test.** `tests/lake/test_lookups.py::test_a_double_that_its_manifest_has_rounded_keeps_its_files_value`, `test_partitions.py::test_a_day_in_a_folders_name_replaces_no_timestamps_unasked`
and `tests/faults/test_upgraded_tables.py::test_only_one_that_has_read_a_wrong_partition_value_is_paused`.

**Cost.** A filter on such a `DOUBLE` prunes by footers. An earlier release's run that has pinned a rounded value is paused.
