# An upgrade never checked a table's partition values

**State:** fixed.

**Found by** the test of the fix for [a rounded partition value](R2-N-lake-a-partition-replaced-exact-values.md).

**How it showed.** A run of a42355aa with a partition value whose meaning had changed went on after the upgrade.

**Cause.** The check looked at the files of a definition's snapshot. Those are kept in the submission, so there were none.

**Fix.** `Submission::check_continuation` checks them.

**Test.** `tests/faults/test_upgraded_tables.py::test_only_one_that_has_read_a_wrong_partition_value_is_paused`.

**Cost.** Each epoch of an earlier release's run looks through its tables' partition values.
