# K12: A follower of a copy could read the original

**State:** fixed.

**Found by.** The project's own documents admitted it.

**How it showed.** A copy listed a worker that had not been copied, at its live address. A follower learnt that, and both have one identity.

**Cause.** `/v1/addresses` gave every member that the catalog had ever listed.

**Fix.** A copy notes the processes that it does not reach when it begins, and never gives their addresses. One that starts in the copy is another
process.

**Test.** `tests/faults/test_copies.py::test_a_copy_names_no_worker_of_the_original_and_its_folders_cannot_go_back`.

**Cost.** A follower learns no addresses while the catalog is closed.
