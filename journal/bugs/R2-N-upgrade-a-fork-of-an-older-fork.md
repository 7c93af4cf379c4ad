# N: A fork of a42355aa's fork mixed two meanings of its rules

**State:** fixed.

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** A fork that froze its rules finished under a42355aa. Its unchanged fork gave 3, 5, 5 where it had 3, 4, 5.

**Cause.** The check of a checkpoint's frozen rules was made only for the run that had it, and a new fork passed for one of this release.

**Fix.** A fork or preview makes its parent's check too. A fork that freezes differing rules waits for the upgrade to end.

**Test.** `tests/faults/test_upgrades.py::test_a_fork_that_is_amid_the_versions_of_its_frozen_rules_pauses`, its last line.

**Cost.** Such a run cannot be forked at those versions.
