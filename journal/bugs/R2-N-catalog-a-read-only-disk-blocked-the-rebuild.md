# N: A member with a read-only disk kept the others from rebuilding

**State:** fixed.

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** One member restarted, and another's disk turned read-only while the first was a learner. The catalog stayed closed until that
member was stopped.

**Cause.** Its launcher went on answering, so the others waited for it to give up its data, which it could not.

**Fix.** After a failed step a launcher tries a write. While that fails for another cause than a lack of room, it gives no report, and counts as dead.

**Test.** `tests/faults/test_failing_disks_of_nodes.py::test_two_members_rebuild_without_one_whose_disk_takes_no_writes`.

**Cost.** Two syncs after each failed step.
