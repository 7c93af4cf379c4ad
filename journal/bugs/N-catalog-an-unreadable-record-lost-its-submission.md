# N: A record that could not be read lost its submission when leftovers were removed

**State:** fixed. **Against:** P18.

**How it showed.** By reading [the fix of O3](O3-every-run-keeps-megabytes-in-etcd.md), and then in a test. The catalog had a run's record in a
form that the workers could not read, as one of another release may be. A submission was refused for lack of room, and that run's submission was
removed from the catalog. The spare copies on the workers' disks are not touched by this.

**Cause.** The list of runs leaves out a record that cannot be read, so its submission seemed to belong to no run.

**Fix.** While there is such a record, no submission is taken for a leftover (`cluster/src/leftovers.rs`).

**Test.** `test_a_record_that_cannot_be_read_keeps_its_submission_when_leftovers_are_removed` in `tests/faults/test_large_submissions.py`.

**Cost.** Each removal of leftovers reads the records once more. True leftovers stay for as long as such a record does.

**Attempts that failed.** None.
