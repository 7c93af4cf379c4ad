# O3: Each large run keeps 4 MB in etcd

**State:** open. **Against:** P93.

**How it showed.** Each run over a large input keeps 4 MB in etcd until it is deleted, so one run for each analyst
outgrows the catalog's disk. An input of 32 GiB or more has about half a million digests, which are 4 MB. (Here the
input is 512 hard links to one file, of which the workflow reads one small column.) Every submission puts its own copy
of them into the catalog, also if the files are the very same, and it stays after the run has ended. After about one run
for each of 120 analysts, an etcd member's folder has passed 1 GB, and no member has even restarted yet, which keeps a
second copy in `etcd.old`. By arithmetic, and not tried: some 2,000 such runs reach etcd's quota of 8 GiB. Compacting
then frees nothing, and `baton delete` is refused, as it has to write a tombstone.

**Cause.** `SubmissionStore::write` (crates/cluster/src/submissions.rs) stores each encoded submission whole, under a
digest that includes a random number, with the pinned inputs' digests in it (`MOST_BLOCKS` in
crates/connectors/src/store/folder/digests.rs). Only `delete` removes it. etcd's log has it once more, until a snapshot.
The cause comes from reading the code, and may be incomplete.

**Fix.** None yet. Two were considered and not built. Removing a run's submission from the catalog when it ends would give up what
`test_a_finished_run_outlives_the_loss_of_its_replicas_disks_and_then_of_the_catalog` checks, as the catalog's copy is then the last.
Sharing equal lists of digests between runs needs reference counts in the catalog, and helps only runs that read the same columns of
the same files.

**Test.** `tests/known_bugs/catalog/every-run-keeps-megabytes-in-etcd.py`, which is expected to fail:
`scripts/known-bugs O3`. Default settings. It needs about 2.5 GB of free disk. The control is the folder's size after
the first run.
