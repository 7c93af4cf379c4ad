# N: A member that was down hid that etcd is full

**State:** fixed. **Against:** P45.

**How it showed.** `a_full_etcd_keeps_its_members_and_is_read_after_an_election_but_not_after_a_restart` failed in CI, as no write was
ever refused. Of twelve more runs, five failed. So with a full etcd and one member down, a run could blame a missing quorum.

**Cause.** A client asked the members in turn until its deadline, and gave the last one's reason. Whether that was the dead one depended
on the member that the client had drawn to begin with.

**Fix.** The first member that says that etcd is full ends the call (`catalog/src/etcd/failover.rs`).

**Test.** `a_member_that_is_down_does_not_hide_that_the_others_are_full` tries each place for a dead and for a silent member. The test
that showed the bug is unchanged. An independent check took the fix out, and the new test failed with `no catalog quorum: connection refused`.

**Cost.** Such a write was then refused at once, where it took 5 s. That [made coordinators spin](N-catalog-a-full-etcd-made-coordinators-spin.md), which is fixed too.

**Attempts that failed.** None.
