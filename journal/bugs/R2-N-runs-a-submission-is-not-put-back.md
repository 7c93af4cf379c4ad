# A submission's file is not written again after the loss of all disks

**State:** fixed.

**Found by:** the review of the fixes of the guards.

**How it showed.** All workers lost their disks, and a run over partitions was computed again. Under a new authority it could no longer be read, and
`backup` failed. a42355aa kept it.

**Cause.** `SubmissionStore::load` decrypts the catalog's copy, and nothing writes the file again. So the only copy needs the old `tokens.pub`.

The other order lost the run too: nothing encrypted the catalog's copy for a new authority, so the files were then the only ones.

**Fix.** When the first member in reach starts, it goes through the runs and makes each of the two forms again from the other
(`cluster/src/submissions.rs`). Repair then copies the file to every machine.

**Test.** `tests/faults/test_submissions_with_values.py::test_also_under_a_later_authority`, in both orders.

**Cost.** That worker reads each record and small submission once, in the background, and logs when it is done. A run is still lost if the second loss comes before that.

**Not taken.** To write the file when the submission is loaded. A finished run that nobody reads would not get it.
