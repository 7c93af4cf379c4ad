# A catalog member that was rejoining waited for good, with the only copy of some writes set aside

**State:** fixed. **Against:** P43, P123. **Found by:** the review of the fix for [R2-H1](R2-H1-a-restart-and-a-death-close-the-catalog.md).

**How it showed.** Three of five members had rebuilt the cluster. One restarted, and while it was a learner the other two died, and the
[two that had missed the rebuild](R2-N-catalog-two-members-that-missed-a-rebuild.md) woke. Three were up, and there was no quorum.

**Cause.** The learner waited as long as any member served, in whichever cluster. And the last writes were within reach only in its `etcd.old`, which nothing read.

**Fix.** Only a quorum of the current generation keeps a learner waiting. Sound data that makes room for a learner is held in reserve, and
is taken back if the learner ends without a vote, also after a crash. The member then has a log like any other.

**Test.** `nor_does_one_that_is_a_learner_when_the_two_wake`, in `crates/catalog/tests/catalog/rebuilt.rs`.

**Cost.** The data is inspected again after each failed attempt to rejoin. `etcd.old` may be deleted only once the member has caught up.
