# The catalog rebuilt from a laggard and a disk that was known to be old

**State:** fixed. **Found by:** CI.

**How it showed.** While the only member with the newest writes was away, the other two rebuilt the catalog after 15 s.

**Cause.** The fix for H1 took any sound log for proof of what its member had acknowledged, also one from an earlier membership.

**Fix.** Such a disk counts no more than an empty one, so the two wait for the third. The test that the fix for H1 had added for the opposite, `a_disk_from_an_earlier_membership_does_not_wait_for_a_dead_member`, is removed: the members cannot tell its case from this one.

**Test.** `test_a_member_that_has_forgotten_makes_no_quorum_with_one_that_never_knew[old]` in `tests/faults/test_disks.py`, unchanged.

**Cost.** With one member dead and another on such a disk, the catalog waits, as it did at a42355aa.
