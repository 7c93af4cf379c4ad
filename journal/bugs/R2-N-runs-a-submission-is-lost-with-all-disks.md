# A run over partitions is lost with all workers' disks

**State:** open. It is a cost of [the fix for S11](R2-S11-values-of-rows-reach-the-catalog.md), and takes more faults than the fault model allows.

**Found by** the review of that fix.

**How it showed.** All workers came back with empty disks, while the catalog and the inputs were whole. A finished run over `year=2026/` was still listed,
but could not be read, and `backup` failed. a42355aa computes it again.

**Cause.** A submission that may have a value of a row is kept out of the catalog, so its only copies are on the workers' disks (`cluster/src/submissions.rs`).

**Fix.** None has been tried. Submit the workflow again, or restore a backup.

**Test.** `tests/faults/test_submissions_with_values.py::test_a_run_is_computed_again_after_the_loss_of_all_workers_disks`, expected to fail with a partition.
