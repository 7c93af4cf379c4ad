# W28: A partition of a Delta table was read with its deleted rows

**State:** fixed. **Against:** P62.

**How it showed.** It was refused by its own name, but read through a link, as the data root, and as a later batch.

**Cause.** The check walked up the path as it was written, stopped at the data root, and was made only at submission.

**Fix.** It walks up to the top of the file system or bucket, both as the folder is named and as it really is, and for
every batch. In a bucket no request leaves the allowed roots, and a later batch is checked only below what all batches
share.

**Test.** `crates/connectors/tests/inputs/folders.rs`:
`a_folder_inside_a_table_is_refused_by_whatever_way_it_is_reached`.

**Attempts that failed.** At first the walk refused two sound data roots: one that was named by way of a table, as in
`table/../export`, and a folder `data` beside a folder `metadata` with any Avro file. The same file has a test for each.

**Cost.** Three looks for each folder above a batch. In a file system a worker now looks for a table's log above the
allowed roots too, and a refusal gives the last part of that table's name.
