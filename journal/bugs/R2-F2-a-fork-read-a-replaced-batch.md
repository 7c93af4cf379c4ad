# F2: an unchanged fork read a batch that had been replaced

**State:** fixed.

**Found by:** the round's opening check of forks, sweeps and previews.

**How it showed.** Day 3 was exported again after a run had read it. A fork at version 1 finished with the new amount, without a word.

**Cause.** Only scratch runs compared the digests of batches, and only after they had ended.

**Fix.** A saved version has a digest for each stream. Forks and scratch runs inherit those in files of their own, and pass them on. The coordinator
compares them before a version opens, and fails the run if one differs. A run that reads more columns than its parent pinned goes by when the files
were last written, as with a fixed input. `--refresh` lifts the check for one stream, even if its first batch is gone.

**Test.** `tests/test_inheritance.py::test_a_fork_fails_for_a_replaced_batch_unless_that_is_refreshed`, `test_each_stream_is_compared_by_itself`,
`test_a_fork_reads_more_columns_only_of_batches_that_were_not_written_again`.

**Cost.** Two digests for each stream and version. A fork of a stream reads its parent's later versions once. Versions that a42355aa saved have one
digest for all streams, and those of fc3fce1 have none, so their forks may need `--refresh`. So may a fork that reads more columns of large batches
where machines have their own copies.

**Not chosen.** `RunRecord::batches` holds about 1,000 versions, and is written at every checkpoint. Its one digest could not leave out a refreshed
stream.
