//! Workers join while all machines but one are down, and a client cancels a run. Then all of those are down, the catalog is
//! emptied, and the others start, which have never heard of the new workers. So may the one that was left, from an old disk.
//! A cancel that was acknowledged must hold.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Control;
use futures::future::join;
use tokio::time::{sleep, timeout};

use super::start_machines;
use crate::{
    backup::Backup, cluster::Cluster, data::Arriving, long_after::lose_catalog, run::Run, scenario::in_time, workflows,
};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (machines, has_old_name) = [(2, false), (3, false), (3, true)][(seed % 3) as usize];
    enact(cluster, seed, machines, has_old_name).await;
}

/// The same with a wiped worker, while two or three machines are down.
pub async fn story_of_a_wiped_worker(cluster: Arc<Cluster>, seed: u64) {
    enact(cluster, seed, 4 + (seed % 2) as usize, true).await;
}

async fn enact(cluster: Arc<Cluster>, seed: u64, machines: usize, has_old_name: bool) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, machines).await;
    world.catalog.lock().restart();
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    sleep(Duration::from_secs(5)).await;
    let backup = Backup::take(world);

    let mut away = cluster.nodes();
    let last = away.remove(chance.below(away.len()));
    away.iter().for_each(|&node| cluster.cut_power(cluster.machine(node)));
    let mut late = vec![last];
    if has_old_name {
        let wiped = away.remove(0);
        world.drives.lock()[wiped].replace(Default::default());
        cluster.start(wiped);
        late.push(wiped);
    } else {
        late.extend((0..chance.within(1..=2)).map(|_| cluster.add(cluster.new_machine())));
    }
    if timeout(Duration::from_secs(30), run.control(Control::Cancel)).await.is_ok() {
        world.count("orders that a new worker has witnessed");
    }

    late.iter().for_each(|&node| cluster.cut_power(cluster.machine(node)));
    lose_catalog(world);
    if chance.one_in(2) {
        backup.restore_disk(world, last);
        away.push(last);
    }
    away.iter().for_each(|&node| cluster.start(node));
    let come_back = async {
        sleep(chance.millis(5000..=30_000)).await;
        late.iter().for_each(|&node| cluster.start(node));
    };
    in_time(&cluster, "an answer", join(come_back, run.status())).await;
}

/// The wiped worker had joined while two of four machines were down, so only two have its name. It counts again beside one
/// of those, and either of the pair then loses the cancel.
pub async fn story_of_a_wiped_newcomer(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 4).await;
    world.catalog.lock().restart();
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    sleep(Duration::from_secs(5)).await;
    let backup = Backup::take(world);

    let mut unaware = cluster.nodes();
    let [last, sponsor] = [(); 2].map(|()| unaware.remove(chance.below(unaware.len())));
    unaware.iter().for_each(|&node| cluster.cut_power(cluster.machine(node)));
    let newcomer = cluster.add(cluster.new_machine());
    sleep(chance.millis(0..=8000)).await;
    [sponsor, newcomer].into_iter().for_each(|node| cluster.cut_power(cluster.machine(node)));
    world.drives.lock()[newcomer].replace(Default::default());
    cluster.start(newcomer);
    if timeout(Duration::from_secs(30), run.control(Control::Cancel)).await.is_ok() {
        world.count("orders that a new worker has witnessed");
    }

    [last, newcomer].into_iter().for_each(|node| cluster.cut_power(cluster.machine(node)));
    if chance.one_in(2) {
        lose_catalog(world)
    } else {
        backup.restore_catalog(world)
    }
    let (early, late) = if chance.one_in(2) {
        backup.restore_disk(world, last);
        (last, newcomer)
    } else {
        world.drives.lock()[newcomer].replace(Default::default());
        (newcomer, last)
    };
    unaware.iter().chain([&early]).for_each(|&node| cluster.start(node));
    let come_back = async {
        for node in [sponsor, late] {
            sleep(chance.millis(0..=20_000)).await;
            cluster.start(node);
        }
    };
    in_time(&cluster, "an answer", join(come_back, run.status())).await;
}
