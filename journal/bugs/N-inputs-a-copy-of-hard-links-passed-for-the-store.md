# N: A copy that was made of hard links passed for the store

**State:** fixed. **Against:** P2, P58, P62.

**How it showed.** Five machines had shared a store, which then got another file. Three went down. The other two had an older snapshot at the store's
path, made of hard links. They took a submission over it, without the new file.

**Cause.** For a fixed input, a store was known only by the inodes and times of its files, which hard links share.

**Fix.** The inode and the time of creation of the input's folder count too, as they did for a stream (`folder_id` in `connectors/src/snapshot.rs`).

**Test.** `tests/faults/test_majorities.py::test_a_copy_that_is_made_of_hard_links_does_not_pass_for_the_store`.

**Cost.** One more `stat` on each machine that votes on a fixed input. Machines with folders of their own that link to the same files no longer count as sharing a store.

**Attempts that failed.** None.
