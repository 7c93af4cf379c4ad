# A catalog member whose disk hangs kept the two others from a quorum

**State:** fixed.

**Found by:** the third independent check of the core.

**How it showed.** One member's disk stopped answering, and its etcd ended. Another member restarted, just before or any time after. The two sound ones
never rebuilt, or tried for ever to rejoin through the third.

**Cause.** Its launcher waited for the disk without a limit, and meanwhile gave its last report, even `Serving`.

**Fix.** A launcher that has waited 20 s for its disk gives no report until that answers, like one whose disk is read-only (`launcher/presence.rs`). To the others
it is a frozen process, which they already allow for.

**Test.** `test_two_members_rebuild_without_one_whose_disk_takes_no_writes` and `test_nor_do_they_rejoin_through_one_whose_disk_hangs`, in
`tests/faults/test_failing_disks_of_nodes.py`.

**Cost.** The others may rebuild without a member whose disk is only that slow.
