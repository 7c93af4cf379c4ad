# R2-A8: A bad bit in one machine's Delta file changed a run's sum

**State:** fixed. It was also known as K2.

**Found by** the round's opening check of the known issues.

**How it showed.** After a restart, a run's later versions had another sum than its earlier ones. The wrong rows were cached under the file's name, so
they could outlast its mending. A wrong digit in one machine's log pruned a file whose rows matched.

**Cause.** A table's files were checked only by size and count of rows, and one worker pruned them by its own copy.

**Fix.** Each voter gets the manifest, prunes it by its own log and footers, and digests what is left (`connectors/src/source/table/pins.rs`). Most must agree.
Where they see the very same files, those are read only once. Readers check each block, and the digests name what is cached. A fork that reads more
has the same vote, and the new pin must equal its parent's in every block that both have.

**Test.** In `tests/faults/test_table_copies.py`, `test_a_bit_that_flips_in_mid_run_changes_neither_that_run_nor_one_after_the_mend` and
`test_one_machines_damaged_statistics_prune_nothing`.

**Cost.** A submission reads the columns that the workflow can read, as it does of plain files. To submit `calibrate` over a Delta table of 511 MiB in memory took 0.21 s, for 0.14 s before.
Its cold run took 1.3 to 1.6 s for 1.0 to 1.5 s, and a warm one 0.6 to 0.7 s for 0.5 to 0.8 s. Those are three turns on four cores of a crowded host, and the new build was less optimized.
Of an Iceberg table, and of a Delta table with column mapping, it reads all columns: a file may have one under another's name, and pins go by name.
A file that is missing or has another size is refused at submission, and not in mid-run.

**In a bucket** a log has no ETags, so an object that was overwritten with one of the same size and count of rows went unnoticed. Once all workers are upgraded, a
submission asks for the ETag and the version of each file that is not pruned. Readers demand those, and they name what is cached. That costs one request for each such file, also in a refresh.
Runs that were submitted before keep their pins. The tests are `test_a_tables_file_that_is_overwritten_gives_no_old_rows` and
`test_nor_does_it_give_new_rows_to_a_run_that_has_pinned_it`, in `tests/lake/test_trust.py`.
