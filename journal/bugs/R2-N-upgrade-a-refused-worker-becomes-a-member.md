# N: An older worker that is turned away has made itself a member

**State:** fixed. Since 0.2.0 members are listed under keys that no earlier release writes ([one stop](../one-stop.md)).

**Found by:** the second independent check of the core and the operator's tools.

**How it showed.** Two machines with a42355aa were added to an upgraded cluster of two. Their workers stopped at once, but counted as dead reference
machines, so streams waited.

**Cause.** a42355aa lists itself in the catalog while it checks the feature level, and not after.

**Fix.** A worker writes its entry on the condition that the level is not a later release's (`Fleet::rewrite`). And a listed worker that does not
answer, and has not enrolled, is listed as gone within seconds (`enrolment::withdraw`). A member whose emptied disk got the old release has enrolled, and stays one.

**Test.** `tests/faults/test_turned_away.py`.

**Cost, before 0.2.0.** Each start of a42355aa lists it again, so under a unit that restarts it, it counts nearly all the time. The review of this fix found that.
In one of 300 starts a42355aa also enrolled before it saw the level. Nothing tells that from a sound member that died at once, and no test can
bring it about. The status names the machine: upgrade it, or stop and forget it.
