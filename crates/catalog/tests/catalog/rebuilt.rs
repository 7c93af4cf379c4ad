//! After a rebuild three of five members vote, so two are a quorum to etcd. No disk is old or lost here, so no write may be.

use libc::{SIGCONT, SIGSTOP};

use crate::{
    cluster::{Cluster, STUCK, until},
    load::Load,
    votes::{die_during_a_return, leave, start_and_leave},
};

/// Members 1 and 2 are paused, and are two of the three voters that they know of. The others have gone on without them.
async fn rebuild_twice() -> (Cluster, Load) {
    let (mut cluster, mut load) = die_during_a_return(5, &[3, 4], false).await;
    (1..3).for_each(|member| cluster.signal(member, SIGSTOP));
    (3..5).for_each(|member| cluster.start(member));
    cluster.answers(3).await;
    cluster.answers(4).await;
    load.advances().await;
    (cluster, load)
}

#[tokio::test]
async fn a_member_does_not_give_up_its_writes_to_join_two_that_missed_a_rebuild() {
    let (mut cluster, load) = rebuild_twice().await;
    cluster.kill(&[0, 3, 4]).await;
    (1..3).for_each(|member| cluster.signal(member, SIGCONT));
    // The two mostly find a quorum of their own, but nothing promises that.
    let _ = tokio::time::timeout(STUCK / 4, cluster.answers(1)).await;
    cluster.start(3);
    finish_without_the_dead(cluster, load).await;
}

#[tokio::test]
async fn nor_does_one_that_is_a_learner_when_the_two_wake() {
    let (mut cluster, load) = rebuild_twice().await;
    let squatter = leave(&mut cluster, 3).await;
    cluster.kill(&[0, 4]).await;
    drop(squatter);
    (1..3).for_each(|member| cluster.signal(member, SIGCONT));
    finish_without_the_dead(cluster, load).await;
}

#[tokio::test]
async fn a_member_that_began_to_rejoin_after_the_best_log_ended_counts_towards_a_rebuild() {
    let (mut cluster, load) = die_during_a_return(5, &[3, 4], false).await;
    cluster.kill(&[0]).await;
    let client = cluster.client_of(1);
    until("the log of the other two grows", async || client.remove("nothing").await.ok()).await;
    let squatter = start_and_leave(&mut cluster, 3).await;
    cluster.kill(&[1, 2]).await;
    drop(squatter);
    [0, 4].into_iter().for_each(|member| cluster.start(member));
    finish_without_the_dead(cluster, load).await;
}

/// Writes must go on before the dead return, and then all five must have them.
async fn finish_without_the_dead(mut cluster: Cluster, mut load: Load) {
    load.advances().await;
    cluster.start_all().await;
    load.finish(&cluster, 5).await;
}
