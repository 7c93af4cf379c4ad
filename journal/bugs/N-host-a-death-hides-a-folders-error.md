# N: A worker that dies of a folder's failed fsync leaves a file that its successor believes

**State:** open. **Against:** P16.

**How it showed.** A worker was killed between the failed fsync of a run's folder and taking the new file's name back. Its successor
found the file and fsynced it and the folder. The version was then saved on two machines, though the name had not been written again.

**Cause.** The kernel reports the error once, and only the dead process had heard of it. This is what is left of
[L2](L2-failed-fsync-is-believed.md). The copy is lost if the file system goes on after such an error without writing the name, and
the machine then loses power.

**Fix.** None yet. No fix has been built, and none has been shown to be impossible. These were considered:

- A note of each name that is under way would let the successor take it back. But a power cut can bring back the note of a write
  that was acknowledged, and the successor would then remove a copy that counts.
- The successor could write again every file that it finds. A restart would then rewrite the whole store, and a full disk could vouch
  for nothing.
- It could write again only the files that are noted. That is safe, and is the fix to try. It must also write again the name of a
  new folder, which takes an atomic exchange of two folders.

**Test.** `tests/faults/test_evidence.py::test_nor_can_it_if_the_worker_dies_of_the_failure`, which is expected to fail.
