# R2-N-inputs: One machine's copy decided a column that only a fork reads

**State:** fixed.

**Found by** the review of the fix for C4.

**How it showed.** The machine that had pinned a run had a bad bit in a column which that run did not read. A fork that read the column was accepted, with the damaged bytes as its pin.

**Cause.** Machines had compared only what the parent reads. A fork pinned the rest on one machine, if the file was not written since.

**Fix.** Most reference machines must then have the same contents in the parent's files (`inputs/src/widening.rs`). Otherwise the fork is refused, and told of `--refresh`.

**Test.** `tests/faults/test_table_copies.py::test_nor_does_a_plain_copy_that_is_damaged_only_where_the_parent_never_read`.

**Cost.** Such a fork needs most reference machines to be up, as a submission does.
