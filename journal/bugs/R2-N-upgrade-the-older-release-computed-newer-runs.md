# N: a42355aa computed runs of this release with its own SQL

**State:** fixed for runs of edition 3.

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** In two ways. An old client backed up an upgraded cluster, and a42355aa restored it. And forgotten workers of a42355aa that booted
after the upgrade coordinated runs for up to 2 s before they stopped. One tercile was 200 in some versions, and 90,000 in others.

**Cause.** a42355aa takes any later edition for its own, and nothing that it could not read told it otherwise.

**Fix.** A submission of edition 3 is stored in version 2, which a42355aa refuses. So it cannot coordinate such a run, and it never shares an epoch
with this release.

**Test.** `tests/faults/test_turned_away.py::test_the_release_before_computes_no_run_of_this_one`.

**Cost.** None. Runs that ab9d6347 has stored are named by their bytes, so they stay readable by a42355aa.
