# N: After a disk had crashed under a running kernel, a worker removed files that it had acknowledged

**State:** fixed. **Against:** P16.

**How it showed.** In a test, every removal among the temporary files that had not been fsynced was undone, as a file system may do when it is
mounted again after its device was lost. Both workers then removed their copies of a saved version when they started. No real device was crashed.

**Cause.** [The note of a pending name](N-host-a-death-hides-a-folders-error.md) was removed without an fsync, and only a new boot id made it
void. Storage that several machines share can fail for all of them at once, while their kernels run on.

**Fix.** The removal of the note is fsynced before the write is acknowledged.

**Test.** `tests/faults/test_evidence.py::test_a_disk_that_crashes_under_a_running_kernel_keeps_what_was_acknowledged`.

**Cost.** One more fsync of a folder for each durable write. The time has not been measured.
