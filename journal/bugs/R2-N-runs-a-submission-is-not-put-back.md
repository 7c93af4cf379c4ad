# A submission's file is not written again after the loss of all disks

**State:** open.

**Found by:** the review of the fixes of the guards.

**How it showed.** All workers lost their disks, and a run over partitions was computed again. Under a new authority it could no longer be read, and
`backup` failed. a42355aa kept it.

**Cause.** `SubmissionStore::load` decrypts the catalog's copy, and nothing writes the file again. So the only copy needs the old `tokens.pub`.

**Fix.** None has been tried. Back up before making a new authority.

**Test.** `tests/faults/test_submissions_with_values.py::test_also_under_a_later_authority` is expected to fail.

**Cost.** None yet.
