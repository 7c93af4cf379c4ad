# C15: Memory is not counted for a join with a wide table of numbers

**State:** fixed. **Against:** P75, P77.

**How it showed.** Joining claims to a small table of thousands of numeric columns kills a worker with the first batch.
A table of 64 rows has 5,000 decimal features, and takes 2 MB. `SELECT c.claim_id, f.*` over the join goes to a sink.
One batch of 32,768 rows is 2.6 GB once it is copied, and it is copied before anything is claimed. With 3,000 doubles
the worker comes to 860 MiB, and with 9,000 to 2.4 GiB, before the run is paused.

**Cause.** crates/columns/src/batch.rs, `Batch::is_too_wide`, counts only texts and lists, so `Downstream::deliver` in
crates/operators/src/lane.rs never cuts a batch of numbers. `Waiting::add` in crates/operators/src/waiting.rs then
materialises all its columns at once, and the lane reports what it holds only afterwards.

**Fix.** `Batch::is_too_wide` now also counts the numbers that have yet to be written out, so a lane cuts such a batch
into pieces of at most 64 MiB. Every copy of a column is also checked by [the general count of
memory](../counting-memory.md). The run is paused, as its sink has 16 GB of rows, and the worker stays under 400 MiB.

**Test.** `tests/hostile/cases/memory/join_with_thousands_of_numbers.yaml`.

**Cost.** Rows with over 256 columns of 8 bytes go in smaller batches after a join or a filter. Not measured.
