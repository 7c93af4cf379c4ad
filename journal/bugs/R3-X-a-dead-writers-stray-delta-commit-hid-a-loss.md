# A Delta commit that lands in another log stays if its writer dies

**State:** fixed.

**Found by.** An independent check.

**How it shows.** The commit of version 3 is on its way, the writer is killed, and the table is made anew with as many commits. The table then has versions 3 and 4, and all four are called delivered.
If the table is restored instead, the commit leaves a gap in the log. Then nobody can read the table, and delivery waits with that reason. A writer that is frozen until its lease has gone leaves that gap too.

**Cause.** Only the task that has sent a commit looks at its predecessor (`delta/strays.rs`). The next writer believes the mark.

**Fix.** Each commit names the tag of its predecessor's file, and the mark that it has moved. Whoever reads a run's mark first makes the sender's check on the commit that has set it, once. If the tag differs, as in a copy of the table, the log before is replayed, and the mark there decides.
Two workers can now take one commit back, so a correction is made only on top of a table that still has that commit's marks.

A commit after a gap is still removed by its sender alone. To another worker, a restore that copies its files in any order looks the same. Nothing is called delivered then.

**Test.** `tests/destinations/test_lakes.py::test_a_dead_writers_commit_lands_in_a_table_that_is_made_anew`, with a further version and with only a look.

**Cost.** Two more requests for each commit, and for each run when a worker first reads its table. Not timed.
