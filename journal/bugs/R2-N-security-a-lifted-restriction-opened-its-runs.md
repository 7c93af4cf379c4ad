# A lifted restriction opened the runs that had met it indirectly

**State:** fixed.

**Found by:** the fourth independent check of the operator's tools.

**How it showed.** An insider submitted runs over restricted rows, through an Iceberg catalog and through another run's sink. The folder was archived and its
restriction dropped. An outsider then read both runs, which are to be only for admins.

**Cause.** A run's record named only the restrictions over its inputs' own paths and connections.

**Fix.** It names those over all its places and connections, however it came by them (`Clearance::note_restrictions`).

**Test.** `tests/test_real_sources.py::test_a_lifted_restriction_opens_no_run_that_met_it_through_another`.

**Cost.** None. Earlier runs keep the names that they were stored with.

**Left.** A run from before the restriction opens again when that is lifted, against P188. The test that names this file is expected to fail.

**Later.** What was left is closed: [a restriction lasts until it is lifted](../lasting-restrictions.md), and then binds earlier runs (`tests/test_lifting.py`).
