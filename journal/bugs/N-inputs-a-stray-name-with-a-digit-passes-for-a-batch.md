# N: A stray file whose name begins with a digit passes for a batch, and the stream waits

**State:** fixed. **Against:** P45, P48, P59.

**How it showed.** Two of four machines had the data. The others had only a file `days/00_NOT_MOUNTED`. The run said `waiting for _SUCCESS in days/1/`, which was
complete, and did not go on.

**Cause.** [The earlier fix](N-inputs-a-stray-file-passed-for-a-stream.md) looks only at the first character that stands where the path has `{iteration}`
(`has_stream` in `connectors/src/snapshot.rs`).

**Fix.** A name counts only if all of it is what the path gives for some iteration.

Since [a later fix](N-inputs-an-old-store-while-most-are-up.md) two of four wait for a third mount, but say so.

**Test.** `tests/faults/test_majorities.py::test_a_stray_file_in_a_mount_point_is_not_taken_for_a_stream`, with `00_NOT_MOUNTED`.

**Cost.** None.

**Attempts that failed.** None.
