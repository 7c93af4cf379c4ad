# N: A worker that had just started kept a deleted run's files

**State:** fixed. **Against:** P54.

**How it showed.** `test_those_who_have_not_heard_of_a_deletion_do_not_copy_the_files_back` in `tests/faults/test_large_fleet.py` failed on a
loaded host. Six of ten workers kept the files of a run that had been deleted. That test also shows the fix, but only by chance.

**Cause.** It came with [the rule on old files](N-catalog-a-recovered-run-lacks-files.md). A worker listed its files when it first learnt
the catalog's term, which takes seconds in a large fleet. So those that it had been given meanwhile counted as old, and waited for members that
never checked in.

**Fix.** It lists its files as it starts. That list holds if the term is the one that its disk knew, as no other can have come in between
(`cluster/src/old_files.rs`).

**Cost.** None.
