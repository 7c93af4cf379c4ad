# R2-H1: One catalog member's restart and another's death left no quorum for good

**State:** fixed. **Against:** P43, P123. **Found by:** the round's opening check of stalls.

**How it showed.** A member was restarted on its sound folder, and another died while the first caught up. Two of three were up, and
every command failed with "no catalog quorum" until the dead one was replaced. Three of five did the same. So did two of three if
one came back with a disk from before its last rejoining.

**Cause.** A returning member is removed from etcd before it is added as a learner, so for that time every other member of three is
needed. The launchers could not tell it from one that had lost its disk, and for that they rightly wait for everybody.

**Fix.** Before it leaves, a member notes in `etcd.left` how far the cluster's log goes. Members leave one at a time. Without a quorum,
the best log rebuilds the cluster if it has all that a majority of the members had: each of those has a sound log, or a note that the
best log reaches. Clients believe only what [most members have](R2-N-catalog-a-diverged-member-counted-towards-a-quorum.md), so that
log has every acknowledged write, and the absent can acknowledge none. The others stop their etcd, and keep their data until they rejoin.

**Attempts that failed.**

- *Keep the old vote until the learner is promoted* (not built). etcd changes one member at a time, so there is a moment with two
  voters of which both are needed, or with four of which one is not running. That only shortens the window.
- *Rebuild only if some member knows that it has no vote.* Members that were down during a rebuild never learn it from a survivor that
  is not on their list. So the rule applies without that knowledge too, after 30 s instead of 15.

**Test.** `crates/catalog/tests/catalog/votes.rs`, with three and five members.

**Cost.** The catalog is away for about 20 s in that case, and then restarts as after a power cut. With a member absent, a majority that
is merely too slow to find a quorum in 30 s is rebuilt as well. All members that are present must have this release.
