# A busy Delta table could not be submitted

**State:** fixed, and open for copies of an Iceberg table.

**Found by** the review of the fix for A7, which caused it.

**How it showed.** Fifteen machines shared a log of 60,000 commits that got ten more a second. Every submission was refused, as they saw "different files".

**Cause.** Each voter answered for its own newest version, so no commit might fall into a vote.

**Fix.** After a vote that a commit has disturbed, the next is on one version. It counts only if most machines see the very same files of the log up to there,
so a copy that lags still decides nothing. Of an Iceberg table they must see the very same list of that snapshot's manifests.

If they have copies of a Delta table, each is asked for its newest version (`Question::Newest`, from feature level 13). The vote is then on the least version that most have not gone beyond.

**Test.** `tests/faults/test_table_copies.py::test_also_if_a_commit_falls_into_every_vote` and `test_so_is_such_an_iceberg_table_with_its_newest_columns`.
Copies have `test_so_are_copies_that_never_have_one_newest_version`. `test_and_such_copies_of_an_iceberg_table` is expected to fail.

**Cost.** That submission took 8 s on four busy cores, and 0.8 s with a42355aa. Each copy's log is read once more.
Copies of an Iceberg table still need one of eight votes without a commit: its snapshots' ids have no order, and do not fix its columns.
