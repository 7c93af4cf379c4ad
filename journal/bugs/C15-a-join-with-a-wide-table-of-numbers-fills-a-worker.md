# C15: Memory is not counted for a join with a wide table of numbers

**State:** open. **Against:** P75, P77.

**How it showed.** Joining claims to a small table of thousands of numeric columns kills a worker with the first batch.
A table of 64 rows has 5,000 decimal features, and takes 2 MB. `SELECT c.claim_id, f.*` over the join goes to a sink.
One batch of 32,768 rows is 2.6 GB once it is copied, and it is copied before anything is claimed. With 3,000 doubles
the worker comes to 860 MiB, and with 9,000 to 2.4 GiB, before the run is paused.

**Cause.** crates/columns/src/batch.rs, `Batch::is_too_wide`, counts only texts and lists, so `Downstream::deliver` in
crates/operators/src/lane.rs never cuts a batch of numbers. `Waiting::add` in crates/operators/src/waiting.rs then
materialises all its columns at once, and the lane reports what it holds only afterwards. The cause comes from reading
the code, and may be incomplete.

**Fix.** None yet.

**Test.** `tests/known_bugs/hostile/a-join-with-a-wide-table-of-numbers-fills-a-worker.py`, which is expected to fail:
`scripts/known-bugs C15`. Each thread does this at once, so it also passes a default budget that has less than about 2.6
GB for each thread.
