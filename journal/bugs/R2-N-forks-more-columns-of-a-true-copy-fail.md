# A fork that reads more columns of a stream fails on a true copy of a batch

**State:** fixed. **Against:** docs/guarantees.md: whether a run fails depends only on its workflow and its input.

**Found by:** the review of the fix for [F2](R2-F2-a-fork-read-a-replaced-batch.md), which caused it.

**How it showed.** Three machines had their own, equal copies. Of eight equal forks that read one more column of batches of over 1 MiB, seven failed
with "has changed". Writing the same bytes again does the same. `--refresh STREAM` gets past it.

**Cause.** The parent has no digest of a column that it never read. Only the inode and the times of the file that it pinned can vouch for that.

**Fix.** A new run pins all columns of its streams' batches. Comparing only the parent's columns would let a fork read corrected values of the others
in silence.

**Test.** `tests/test_inheritance.py::test_a_fork_reads_more_columns_of_a_true_copy_of_a_batch`.

**Cost.** Each batch in a folder is read whole for its digest, however few columns are decoded. That was not measured. Copies of a batch must agree in
all columns. A run of an earlier release keeps its narrow pins, so its wider forks may still need `--refresh STREAM`.
