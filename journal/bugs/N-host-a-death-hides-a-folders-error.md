# N: A worker that dies of a folder's failed fsync leaves a file that its successor believes

**State:** fixed. **Against:** P16.

**How it showed.** A worker was killed between the failed fsync of a run's folder and taking the new file's name back. Its successor
found the file and fsynced it and the folder. The version was then saved on two machines, though the name had not been written again.

**Cause.** The kernel reports the error once, and only the dead process had heard of it. This is what is left of
[L2](L2-failed-fsync-is-believed.md). The copy is lost if the file system goes on after such an error without writing the name, and
the machine then loses power.

**Fix.** Before a name is changed, a note of it is left among the temporary files, and it is removed before the write is
acknowledged (`host/src/pending_name.rs`). A successor takes back each name that has a note, with the folders that are then empty,
as the dead process would have. The note has the kernel's boot id, and counts only until the machine restarts. While the note of a
failed write cannot be removed, no other write counts.

**Test.** `tests/faults/test_evidence.py::test_nor_can_it_if_the_worker_dies_of_the_failure`;
`names_that_were_pending_at_a_death_are_taken_back_unless_the_machine_has_restarted` in `host/src/disk.rs`.

**Cost.** Four more system calls for each durable write, and [one more fsync](N-host-a-note-comes-back-after-a-disk-crash.md). The time has not been measured.

**Attempts that failed.** Two were weighed and not built. A note without the boot id can come back after a power cut, and would remove
a copy that counts. To write again every file that is found would rewrite the whole store at each restart.
