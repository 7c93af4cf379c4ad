# L2: A second fsync after a failed one counted as a copy

**State:** fixed. **Against:** P16.

**How it showed.** A disk failed one fsync of each file. The version was acknowledged, and could not be read after the
loss of the other machine and a restart of this one.

**Cause.** The file stayed in place. The next attempt found the right bytes in the page cache, and only repeated the
fsync, which succeeds and writes nothing. Folders and the witnesses' files had the same flaw.

**Fix.** A file gets its name only once its bytes are fsynced, and a name whose folder could not be fsynced is taken
back. A file that was found on the disk, and whose fsync fails, is written again. See [the
design](../evidence-of-copies.md).

**Test.** The story `failed_fsync`;
`tests/faults/test_evidence.py::test_what_a_disk_has_failed_to_take_cannot_be_found_and_believed_later`; the test in
`host/src/naming.rs`.

**Cost.** One more system call for a new file, and two for one that is replaced. There are as many fsyncs as before.
