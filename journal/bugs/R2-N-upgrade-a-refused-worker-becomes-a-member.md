# N: An older worker that is turned away has made itself a member

**State:** open.

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** Two machines with a42355aa were added to an upgraded cluster of two. Their workers stopped at once, but counted as dead reference
machines, so streams waited.

**Cause.** a42355aa lists itself in the catalog while it checks the feature level, and not after.

**Fix.** None was built. Its entry is like that of a sound worker that died at once. To pass over entries without a level would also pass over a
member whose emptied disk got the old release, which is a `forget` that nobody ordered.

**Test.** `tests/faults/test_mixed_releases.py::test_an_older_worker_that_is_refused_is_no_member`, a strict xfail.

**Cost.** The status names the machines. Upgrade them, or stop and forget them.
