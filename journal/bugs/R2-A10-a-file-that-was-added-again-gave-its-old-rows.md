# R2-A10: A file that was added again to an Iceberg table of version 1 gave its old rows

**State:** fixed.

**Found by** the round's opening check of the lake.

**How it showed.** A corrected export was added under its old name, and a warm cluster gave the old sum.

**Cause.** The cache named a table's file by its path, size and sequence number. In version 1 of the format that number is always 0.

**Fix.** There the snapshot that added the file takes its place. In a folder, [its digests](R2-A8-a-bad-bit-in-a-tables-file-changed-the-answer.md) name it too.

**Test.** `tests/lake/test_trust.py::test_a_file_that_is_added_again_to_an_iceberg_table_of_version_1_gives_its_new_rows`, in a folder and in a bucket.

**Cost.** None.

**Attempts that failed.** An entry's snapshot was first read as an optional number. Version 1 stores it without a union, so such tables were refused.
