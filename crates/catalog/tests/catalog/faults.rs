//! etcd members are killed, paused and given bad disks under load. No acknowledged write may be lost.

use std::time::Duration;

use futures::{StreamExt, stream};
use libc::{SIGCONT, SIGKILL, SIGSTOP};
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, DISKS, Disk, send, until},
    load::{HEAD, Load},
};

async fn loaded(members: usize) -> (Cluster, Load) {
    let cluster = Cluster::etcd(members).await;
    let load = Load::start(&cluster).await;
    (cluster, load)
}

#[tokio::test]
async fn a_member_returns_as_a_learner_whatever_its_disk() {
    let (mut cluster, mut load) = loaded(3).await;
    for (disk, member) in DISKS.into_iter().zip((0..3).cycle()) {
        cluster.back_up(member).await;
        load.advances().await;
        cluster.kill(&[member]).await;
        cluster.change(member, disk);
        load.advances().await;
        let logged = cluster.log(member).len();
        cluster.start_all().await;
        assert!(
            cluster.log(member)[logged..].contains("as a learner") && !cluster.log(member).contains("from its disk")
        );
    }
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn a_member_catches_up_from_a_snapshot_and_the_cluster_restarts_from_one() {
    let (mut cluster, load) = loaded(3).await;
    let catalog = &*cluster.client();
    let create = async |key: usize| while catalog.swap(&format!("many/{key}"), None, "x".into()).await.is_err() {};
    stream::iter(0..11_000).for_each_concurrent(64, create).await;
    for members in [&[1][..], &[0, 1, 2]] {
        cluster.kill(members).await;
        cluster.start_all().await;
        assert_eq!(cluster.client_of(1).list("many/").await.unwrap().len(), 11_000);
    }
    assert!((0..3).all(|member| !cluster.log(member).contains("damaged")));
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn two_of_five_return_at_once() {
    let (mut cluster, mut load) = loaded(5).await;
    for pair in [[0, 1], [2, 3], [4, 0]] {
        cluster.back_up(pair[0]).await;
        load.advances().await;
        cluster.kill(&pair).await;
        cluster.change(pair[0], Disk::Old);
        cluster.change(pair[1], Disk::Empty);
        cluster.start_all().await;
    }
    load.finish(&cluster, 5).await;
}

#[tokio::test]
async fn the_cluster_returns_from_a_power_cut_with_one_bad_disk() {
    let (mut cluster, mut load) = loaded(3).await;
    for (disk, member) in DISKS.into_iter().zip((0..3).cycle()) {
        cluster.back_up(member).await;
        load.advances().await;
        cluster.kill(&[0, 1, 2]).await;
        cluster.change(member, disk);
        cluster.start_all().await;
        load.advances().await;
    }
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn an_old_disk_and_a_laggard_do_not_outvote_the_only_copy_of_a_write() {
    let (mut cluster, mut load) = loaded(3).await;
    cluster.back_up(1).await;
    cluster.kill(&[0]).await;
    load.advances().await;
    cluster.kill(&[1, 2]).await;
    cluster.change(1, Disk::Old);
    cluster.start(0);
    cluster.start(1);
    sleep(Duration::from_secs(4)).await;
    cluster.start_all().await;
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn a_damaged_value_is_not_served_even_if_its_log_is_the_best() {
    let (mut cluster, mut load) = loaded(3).await;
    cluster.client().swap("written once", None, HEAD.into()).await.unwrap().unwrap();
    cluster.kill(&[0]).await;
    load.advances().await;
    cluster.kill(&[1, 2]).await;
    cluster.change(1, Disk::DamagedDatabase);
    cluster.start_all().await;
    assert_eq!(cluster.client_of(1).get("written once").await.unwrap().unwrap().value, HEAD);
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn a_majority_returns_with_one_bad_disk() {
    let (mut cluster, mut load) = loaded(3).await;
    for (disk, pair) in [(Disk::Old, [0, 1]), (Disk::Empty, [1, 2]), (Disk::DamagedDatabase, [2, 0])] {
        cluster.back_up(pair[0]).await;
        load.advances().await;
        cluster.kill(&pair).await;
        cluster.change(pair[0], disk);
        cluster.start_all().await;
    }
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn a_majority_goes_on_without_a_member_that_stays_away() {
    let (mut cluster, load) = loaded(3).await;
    cluster.kill(&[1, 2]).await;
    cluster.start(1);
    load.finish(&cluster, 2).await;
}

#[tokio::test]
async fn empty_members_found_no_second_cluster_but_wait_for_the_last_disk() {
    let (mut cluster, mut load) = loaded(3).await;
    // With one member down, each of the other two has every write.
    cluster.kill(&[0]).await;
    load.advances().await;
    cluster.kill(&[1, 2]).await;
    for member in [0, 1] {
        cluster.change(member, Disk::Empty);
        cluster.start(member);
    }
    sleep(Duration::from_secs(12)).await;
    assert!(cluster.etcd_of(0).is_none() && cluster.etcd_of(1).is_none());
    cluster.start_all().await;
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn a_disk_counts_from_the_moment_that_its_promotion_is_in_its_log() {
    let (mut cluster, mut load) = loaded(3).await;
    cluster.kill(&[2]).await;
    load.advances().await;
    cluster.start_all().await;
    cluster.kill(&[0]).await;
    load.advances().await;
    cluster.kill(&[1, 2]).await;
    // As if its launcher had died before it heard of the promotion.
    std::fs::write(cluster.path(2, "disk").join("etcd/learner"), "").unwrap();
    (0..2).for_each(|member| cluster.change(member, Disk::Empty));
    cluster.start_all().await;
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn two_disks_of_five_rebuild_the_cluster() {
    let (mut cluster, mut load) = loaded(5).await;
    cluster.kill(&[0, 1]).await;
    load.advances().await;
    cluster.kill(&[2]).await;
    (0..3).for_each(|member| cluster.change(member, Disk::Empty));
    cluster.start_all().await;
    load.finish(&cluster, 5).await;
}

#[tokio::test]
async fn a_member_may_die_at_any_moment_of_its_return() {
    let (mut cluster, mut load) = loaded(3).await;
    for (milliseconds, victims) in
        [20, 60, 120, 250, 500, 900].into_iter().zip([&[2][..], &[0, 1, 2]].into_iter().cycle())
    {
        cluster.kill(&[2]).await;
        load.advances().await;
        cluster.start(2);
        sleep(Duration::from_millis(milliseconds)).await;
        cluster.kill(victims).await;
        cluster.start_all().await;
    }
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn pausing_a_launcher_pauses_its_member() {
    let (cluster, mut load) = loaded(3).await;
    for member in 0..3 {
        cluster.signal(member, SIGSTOP);
        load.advances().await;
        cluster.signal(member, SIGCONT);
        cluster.answers(member).await;
    }
    (0..2).for_each(|member| cluster.signal(member, SIGSTOP));
    sleep(Duration::from_secs(1)).await;
    assert!(cluster.client().get("anything").await.is_err());
    (0..2).for_each(|member| cluster.signal(member, SIGCONT));
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn a_launcher_brings_back_an_etcd_that_crashed() {
    let (cluster, mut load) = loaded(3).await;
    for members in [&[0][..], &[0, 1, 2]] {
        let processes: Vec<_> = members.iter().map(|&member| cluster.etcd_of(member).unwrap()).collect();
        processes.into_iter().for_each(|process| send(process, SIGKILL));
        load.advances().await;
        for member in 0..3 {
            cluster.answers(member).await;
        }
    }
    load.finish(&cluster, 3).await;
}

#[tokio::test]
async fn a_learner_keeps_its_progress_while_the_voters_are_only_held_up() {
    let mut cluster = Cluster::etcd(3).await;
    // On a busy host the launchers may be held up too, and the learner then rightly begins again.
    for _ in 0..5 {
        cluster.kill(&[0]).await;
        cluster.start(0);
        let learner = until("the learner starts", async || cluster.etcd_of(0)).await;
        let all = Vec::from_iter([1, 2].into_iter().filter_map(|member| cluster.etcd_of(member)).chain([learner]));
        // SAFETY: the call takes no pointer. It may fail, as the learner may be gone.
        let signal = |signal| all.iter().for_each(|&etcd| _ = unsafe { libc::kill(etcd as i32, signal) });
        signal(SIGSTOP);
        sleep(Duration::from_secs(7)).await;
        let has_stayed = cluster.etcd_of(0) == Some(learner);
        signal(SIGCONT);
        cluster.start_all().await;
        if has_stayed {
            return;
        }
    }
    panic!("the learner has given up every time");
}

#[tokio::test]
async fn but_it_does_not_wait_for_minutes_for_voters_that_hang() {
    let mut cluster = Cluster::etcd(3).await;
    cluster.kill(&[0]).await;
    cluster.start(0);
    let learner = until("the learner starts", async || cluster.etcd_of(0)).await;
    let all = Vec::from_iter([1, 2].into_iter().filter_map(|member| cluster.etcd_of(member)).chain([learner]));
    // SAFETY: the call takes no pointer. It may fail, as the learner may be gone.
    let signal = |signal| all.iter().for_each(|&etcd| _ = unsafe { libc::kill(etcd as i32, signal) });
    signal(SIGSTOP);
    until("the learner gives up", async || (cluster.etcd_of(0) != Some(learner)).then_some(())).await;
    signal(SIGCONT);
    cluster.start_all().await;
}

#[tokio::test]
async fn voters_that_all_hang_are_started_again() {
    let (cluster, mut load) = loaded(3).await;
    load.advances().await;
    (0..3).for_each(|member| send(cluster.etcd_of(member).unwrap(), SIGSTOP));
    for member in 0..3 {
        cluster.answers(member).await;
    }
    load.finish(&cluster, 3).await;
}
