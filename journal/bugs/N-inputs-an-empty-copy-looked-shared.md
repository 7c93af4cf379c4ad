# N-inputs-an-empty-copy-looked-shared: Two empty copies of a batch outvoted three whole ones

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** Two of five machines had a batch's `_SUCCESS` and none of its data yet, as after a copy in the order
of the names. The other three were down. The run finished with an empty batch.

**Cause.** Shared storage shows in equal inodes and times, and an empty listing has none. So all empty copies looked
like one store, for which two machines are enough. The same went for a batch that was refused.

**Fix.** For such a batch the inode and times of `_SUCCESS` are part of the listing's digest.

**Test.** `tests/faults/test_inputs.py::test_two_machines_that_see_a_batch_empty_do_not_outvote_three_that_are_down[2]`.

**Cost.** One more look at a file, for such batches only. The digests that workers exchange have changed.
