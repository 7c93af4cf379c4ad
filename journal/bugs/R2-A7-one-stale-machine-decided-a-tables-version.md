# R2-A7: One stale machine of five decided a Delta table's version

**State:** fixed. It was also known as K1.

**Found by** the round's opening check of the known issues.

**How it showed.** A workflow that was submitted at a machine whose copy lacked the last commit got the rows that this commit had deleted.

**Cause.** A table gave the vote an empty listing, on which all machines agree. Only the worker that took the submission replayed the log.

**Fix.** A table in a folder has two votes, by the same code as plain files (`inputs/src/tables.rs`). The first is on its manifest, columns and version.
A machine that sees the very same files of the log says so without reading them, and any other replays its own. A vote that a commit has disturbed is
held again. The second vote is [on the files](R2-A8-a-bad-bit-in-a-tables-file-changed-the-answer.md).

**Test.** In `tests/faults/test_table_copies.py`, `test_neither_a_stale_nor_a_damaged_copy_decides_a_run_or_its_fork` and
`test_the_main_job_over_a_stale_and_a_damaged_copy_outlasts_a_kill`. `test_a_shared_table_is_submitted_while_commits_keep_coming` guards what already held.

**Cost.** Most machines list the log, and with copies they replay it. While no version is on more than half of them, a submission is refused.
Until a rolling upgrade has reached feature level 12, tables are pinned as a42355aa did, since its workers cannot answer.
