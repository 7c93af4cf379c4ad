//! Faults drawn at random, under load, with the longest wait for a write after each.
//!
//! `BATON_SEED=7 BATON_FAULTS=100 cargo test --release -p baton-catalog chaos -- --nocapture`

use std::time::{Duration, Instant};

use libc::{SIGCONT, SIGSTOP};
use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, DISKS, Disk},
    load::{HEAD, Load},
    partition,
};

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

/// The seed's random numbers, and its number of members.
fn draw() -> (StdRng, usize) {
    let seed = setting("BATON_SEED", 0);
    (StdRng::seed_from_u64(seed), if seed.is_multiple_of(2) { 3 } else { 5 })
}

#[tokio::test]
async fn no_write_is_lost_while_at_most_one_disk_at_a_time_is_bad() {
    let (mut random, size) = draw();
    let mut cluster = Cluster::etcd(size).await;
    let mut load = Load::start(&cluster).await;
    for member in 0..size {
        cluster.back_up(member).await;
    }
    let mut members: Vec<_> = (0..size).collect();
    for _ in 0..setting("BATON_FAULTS", 8) {
        members.shuffle(&mut random);
        let victims = &members[..random.random_range(1..=size)];
        let (disk, is_pause) = (*DISKS.choose(&mut random).unwrap(), random.random_bool(0.3));
        let outage = Duration::from_millis(random.random_range(0..3000));
        if random.random_bool(0.3) {
            cluster.back_up(victims[0]).await;
        }
        load.advances().await;
        load.take_longest_wait();
        if partition::is_possible() && random.random_bool(0.5) {
            restart_during_partition(&mut cluster, size, &mut random).await;
            continue;
        }
        if is_pause {
            victims.iter().for_each(|&member| cluster.signal(member, SIGSTOP));
            sleep(outage).await;
            victims.iter().for_each(|&member| cluster.signal(member, SIGCONT));
        } else {
            cluster.kill(victims).await;
            cluster.change(victims[0], disk);
            sleep(outage).await;
        }
        let returned = Instant::now();
        cluster.start_all().await;
        let whole = returned.elapsed();
        load.advances().await;
        let fault = if is_pause { "pause".into() } else { format!("kill ({disk:?})") };
        let (count, wait) = (victims.len(), load.take_longest_wait());
        println!(
            "{fault} {count} of {size} for {outage:.0?}: no write for {wait:.0?}, whole {whole:.0?} after the return"
        );
    }
    println!("{} writes were acknowledged", load.acknowledged());
    load.finish(&cluster, size).await;
    assert!((0..size).all(|member| !cluster.log(member).contains("most members have other")), "a false alarm");
}

async fn restart_during_partition(cluster: &mut Cluster, size: usize, random: &mut StdRng) {
    let mut members: Vec<_> = (0..size).collect();
    members.shuffle(random);
    let (one_side, other_side) = members.split_at(random.random_range(1..size));
    let (victim, is_one_way) = (random.random_range(0..size), random.random_bool(0.3));
    println!("cut {one_side:?} from {other_side:?} (one way: {is_one_way}), and restart {victim}");
    partition::cut(one_side, other_side);
    if !is_one_way {
        partition::cut(other_side, one_side);
    }
    sleep(Duration::from_millis(random.random_range(0..2000))).await;
    cluster.kill(&[victim]).await;
    cluster.start(victim);
    sleep(Duration::from_millis(random.random_range(0..20_000))).await;
    partition::heal();
    cluster.start_all().await;
}

/// Writes may be lost here, and it is for the workers to bring the catalog forward. But there must be one to bring.
#[tokio::test]
async fn one_cluster_returns_whatever_has_happened_to_every_disk() {
    let (mut random, size) = draw();
    let (mut cluster, all) = (Cluster::etcd(size).await, (0..size).collect::<Vec<_>>());
    for member in 0..size {
        cluster.back_up(member).await;
    }
    for round in 0..setting("BATON_FAULTS", 3) {
        cluster.back_up(random.random_range(0..size)).await;
        cluster.kill(&all).await;
        let disks: Vec<_> =
            all.iter().map(|_| *[DISKS, [Disk::Old; 5]].concat().choose(&mut random).unwrap()).collect();
        all.iter().for_each(|&member| cluster.change(member, disks[member]));
        let returned = Instant::now();
        cluster.start_all().await;
        println!("{disks:?}: whole {:.0?} after the return", returned.elapsed());
        for &member in &all {
            let key = format!("{round}/{member}");
            while cluster.client_of(member).swap(&key, None, HEAD.into()).await.is_err() {
                cluster.answers(member).await;
            }
        }
        let entries = cluster.client().list("").await.unwrap();
        for &member in &all {
            cluster.answers(member).await;
            assert_eq!(cluster.client_of(member).list("").await.unwrap(), entries);
        }
    }
}
