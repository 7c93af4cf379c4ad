# N: A stray file in a mount point passed for a stream, which then waited for ever

**State:** fixed. **Against:** P45, P48, P59.

**How it showed.** Two of four machines had the data. The others had only a file `days/NOT_MOUNTED`. The run said `waiting for _SUCCESS` of a batch
that was complete, and never went on.

**Cause.** It came with [an earlier fix](N-inputs-a-few-machines-decided-on-a-batch.md). A machine that has the stream is waited for. With a
path such as `days/{iteration}/`, any name in `days` counted as a batch.

**Fix.** A name counts only if it has a digit where the path has `{iteration}` (`has_stream` in `connectors/src/snapshot.rs`).

Since [a later fix](N-inputs-an-old-store-while-most-are-up.md) two of four wait for a third mount, but say so.

**Test.** `tests/faults/test_majorities.py::test_a_stray_file_in_a_mount_point_is_not_taken_for_a_stream`.

**Cost.** None.

**Attempts that failed.** None.
