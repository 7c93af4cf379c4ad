//! An old disk and members that lag go on without the only ones that have the last writes. Those then come back.

use std::time::Duration;

use futures::future::join_all;
use libc::{SIGCONT, SIGSTOP};
use tokio::time::sleep;

use crate::cluster::{Cluster, Disk, put, until};

/// Gives a cluster in which "key" is "new", the members that say so with their leader first, and the paused ones that have "old".
async fn diverge(size: usize, lost_writes: usize) -> (Cluster, Vec<usize>, Vec<usize>) {
    let mut cluster = Cluster::etcd(size).await;
    // The leader lags, so the lost writes are of a term that the others have never heard of.
    let (paused, mut most) = (Vec::from_iter(0..size / 2), Vec::from_iter(size / 2..size));
    cluster.kill(&paused).await;
    put(&*cluster.client(), "key", "first").await;
    cluster.start_all().await;
    let leader = cluster.leader().await;
    most.sort_by_key(|&member| member != leader);
    let (&old, laggards) = most.split_last().unwrap();
    cluster.back_up(old).await;
    cluster.kill(laggards).await;
    let client = cluster.client();
    for _ in 0..lost_writes {
        put(&*client, "key", "old").await;
    }
    paused.iter().for_each(|&member| cluster.signal(member, SIGSTOP));
    cluster.kill(&[old]).await;
    cluster.change(old, Disk::Old);
    most.iter().for_each(|&member| cluster.start(member));
    put(&*cluster.client(), "key", "new").await;
    let statuses =
        join_all(most.iter().map(|&member| cluster.call(member, "maintenance/status", serde_json::json!({})))).await;
    let leader = statuses.iter().position(|it| it.as_ref().is_some_and(|it| it["leader"] == it["header"]["member_id"]));
    most.swap(0, leader.unwrap_or_default());
    (cluster, most, paused)
}

async fn assert_goes_on(cluster: &Cluster, members: &[usize]) {
    let client = cluster.client();
    assert_eq!(until("a read succeeds", async || client.get("key").await.ok()).await.unwrap().value, "new");
    put(&*client, "key", "last").await;
    for &member in members {
        let read = async || cluster.client_of(member).get("key").await.ok()?.filter(|entry| entry.value == "last");
        until("the member has the write", read).await;
    }
}

#[tokio::test]
async fn a_member_returns_while_the_leader_has_only_a_diverged_follower() {
    let (mut cluster, most, paused) = diverge(3, 200).await;
    cluster.kill(&most[1..]).await;
    cluster.signal(paused[0], SIGCONT);
    sleep(Duration::from_secs(5)).await;
    cluster.start(most[1]);
    assert_goes_on(&cluster, &[0, 1, 2]).await;
}

async fn replace_the_followers(size: usize, lost_writes: usize, is_restarted: bool) {
    let (mut cluster, most, paused) = diverge(size, lost_writes).await;
    cluster.kill(&most[1..]).await;
    if is_restarted {
        cluster.kill(&paused).await;
        paused.iter().for_each(|&member| cluster.start(member));
    } else {
        paused.iter().for_each(|&member| cluster.signal(member, SIGCONT));
    }
    assert_goes_on(&cluster, &[&most[..1], &paused].concat()).await;
}

#[tokio::test]
async fn a_diverged_member_catches_up_to_take_the_place_of_a_dead_one() {
    replace_the_followers(3, 200, false).await;
}

#[tokio::test]
async fn so_does_one_that_is_a_single_write_ahead() {
    replace_the_followers(3, 1, false).await;
}

#[tokio::test]
async fn so_do_two_of_five_that_start_from_their_disks() {
    replace_the_followers(5, 200, true).await;
}

#[tokio::test]
async fn what_is_acknowledged_beside_two_diverged_members_outlives_two_others() {
    let (mut cluster, most, paused) = diverge(5, 200).await;
    let client = cluster.client();
    put(&*client, "key", "before").await;
    cluster.kill(&most[2..]).await;
    paused.iter().for_each(|&member| cluster.signal(member, SIGCONT));
    put(&*client, "key", "new").await;
    cluster.kill(&most[..2]).await;
    cluster.start(most[2]);
    assert_goes_on(&cluster, &[&most[2..], &paused].concat()).await;
}

/// Two clusters of one stand in for the two sides, as no launcher mends that.
#[tokio::test]
async fn a_client_believes_no_minority_even_of_the_incarnation_that_it_knows() {
    let (own, other) = tokio::join!(Cluster::etcd(1), Cluster::etcd(1));
    for size in [3, 5] {
        let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (third, member) = (relay.local_addr().unwrap().to_string(), own.address(0).to_owned());
        let relaying = tokio::spawn(async move {
            let (mut client, _) = relay.accept().await.unwrap();
            tokio::io::copy_bidirectional(&mut client, &mut tokio::net::TcpStream::connect(member).await?).await
        });
        let addresses = [vec![own.address(0); size / 2], vec![other.address(0); size / 2], vec![&third]].concat();
        let client = baton_catalog::connect(&format!("etcd://{}", addresses.join(",")), None).unwrap();
        let revision = put(&*client, "key", "value").await;
        relaying.abort();
        let _ = relaying.await;
        let (read, swap, removal) =
            tokio::join!(client.get("key"), client.swap("key", Some(revision), "".into()), client.remove("another"));
        assert!(read.is_err() && swap.is_err() && removal.is_err(), "{read:?}, {swap:?}, {removal:?}");
    }
}
