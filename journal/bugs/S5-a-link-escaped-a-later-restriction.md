# S5: A run that had read a folder through a link escaped a later restriction

**State:** fixed. **Against:** P86.

**How it showed.** After a folder was restricted, an outsider still got all rows of a run that had read it by the name of a
symbolic link.

**Cause.** A run's record had only the names of its inputs.

**Fix.** A listing notes where each file really is, if that is not where its name says. The record keeps those places
(`protocol/src/real_places.rs`), and a reader must meet the restrictions on them too. Those of a stream's later batches go
with the coordinator's next write, so no later than any version or error that is made of them. Beyond 2 KiB, the folder that
holds the most places stands in for them.

**Test.** `tests/test_groups.py::test_old_runs_follow_a_restriction_of_where_their_links_led`, and the test in
`real_places.rs`.

**Cost.** A listing resolves each file's path. Records and lists of files have a new field. A run whose links lead to very
many places in one folder counts as reading all of that folder, and is refused if its owner may not.

**What remains.** The places are those of the machine that pinned the files. Machines are taken to have the same links.
