# L8: A run that fitted while it went could never be restored

**State:** fixed. **Against:** P2, P18.

**How it showed.** A quarter of a carried table changed in each iteration. After a pause at version 16, the same workers paused
the run with `too little room`, and did so after every resume.

**Cause.** A checkpoint is a snapshot and up to 15 versions of changes, which may be five times the table. A restore loaded all
of a shard's saved rows at once, and claimed three times their size.

**Fix.** A shard takes in its saved rows a few at a time, and keeps only the newest row of each key after each step
(`operators/src/carried.rs`). The saved rows wait on disk once the tables' memory is a quarter full. They are no longer held to
the limit on a runaway table, which a carried table that had grown from a stream could pass. Saved batches of a carried table are
cut by their real size too, so that long values that lie together make no huge file.

**Test.** `tests/test_read_back.py::test_a_carried_table_with_many_changes_is_restored_in_the_memory_that_made_it`, and
`updates_and_a_restore_keep_each_keys_newest_row` in the tests of `operators`, which now restores in random steps and order.

**Cost.** A restore copies a shard once for each step, which is up to about 25 times where it was twice. It may spill where it
did not.
