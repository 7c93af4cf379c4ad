//! A minority dies while another member is without its vote. Those that are up must go on, and lose no write.

use libc::{SIGCONT, SIGSTOP};

use crate::{
    cluster::{Cluster, first_port, until},
    load::Load,
};

/// Restarts a member, and returns once it has left the cluster. It cannot catch up until the result is dropped.
pub async fn leave(cluster: &mut Cluster, member: usize) -> std::net::TcpListener {
    cluster.kill(&[member]).await;
    start_and_leave(cluster, member).await
}

/// The same for a member that is down.
pub async fn start_and_leave(cluster: &mut Cluster, member: usize) -> std::net::TcpListener {
    let peer_port = (cluster.address(member).split_once(':').unwrap().0, first_port(member) as u16 + 1);
    let squatter = until("the port is free", async || std::net::TcpListener::bind(peer_port).ok()).await;
    let aside = cluster.path(member, "disk").join("etcd.old");
    let _ = std::fs::remove_dir_all(&aside);
    cluster.start(member);
    until("it has set its data aside", async || aside.exists().then_some(())).await;
    squatter
}

/// Member 0 is the one that has left. Gives the cluster once the others have gone on without the `dead`.
pub async fn die_during_a_return(size: usize, dead: &[usize], is_power_cut: bool) -> (Cluster, Load) {
    let mut cluster = Cluster::etcd(size).await;
    let mut load = Load::start(&cluster).await;
    let squatter = leave(&mut cluster, 0).await;
    load.advances().await;
    cluster.kill(dead).await;
    if is_power_cut {
        let others = Vec::from_iter((0..size).filter(|member| !dead.contains(member)));
        cluster.kill(&others).await;
        others.into_iter().for_each(|member| cluster.start(member));
    }
    drop(squatter);
    load.advances().await;
    (cluster, load)
}

#[tokio::test]
async fn two_of_three_go_on_if_the_third_dies_while_one_catches_up() {
    let (mut cluster, load) = die_during_a_return(3, &[2], false).await;
    cluster.start_all().await;
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn so_do_three_of_five() {
    let (mut cluster, load) = die_during_a_return(5, &[3, 4], false).await;
    cluster.start_all().await;
    load.finish(&cluster, 5).await;
}

#[tokio::test]
async fn so_do_two_that_have_had_a_power_cut() {
    let (cluster, load) = die_during_a_return(3, &[2], true).await;
    load.finish(&cluster, 2).await;
}

#[tokio::test]
async fn those_that_were_left_out_make_a_quorum_with_any_other() {
    let (mut cluster, mut load) = die_during_a_return(5, &[1, 2], false).await;
    cluster.kill(&[3, 4]).await;
    (1..3).for_each(|member| cluster.start(member));
    load.advances().await;
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn one_that_was_only_paused_joins_those_that_went_on() {
    let mut cluster = Cluster::etcd(3).await;
    let mut load = Load::start(&cluster).await;
    let squatter = leave(&mut cluster, 0).await;
    cluster.signal(2, SIGSTOP);
    drop(squatter);
    load.advances().await;
    cluster.signal(2, SIGCONT);
    until("it rejoins", async || cluster.log(2).find("as a learner")).await;
    load.finish(&cluster, 3).await;
}
