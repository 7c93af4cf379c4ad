//! Months pass after a run is deleted. Its tombstone goes, and then a disk comes back that still has the run.

use std::{sync::Arc, time::Duration};

use baton_protocol::horizon::TURN_MS;
use tokio::time::sleep;

use crate::{
    cluster::Cluster,
    faults::{SLOWEST_START, start_one_by_one},
    run::Run,
    world::{Entries, World},
};

/// Longer than a turn by more than the clocks disagree.
const LEAP: Duration = Duration::from_millis(TURN_MS + TURN_MS / 10);

/// Deletes `run`, and returns once no trace of it is left, for the second time.
pub async fn outlive(cluster: &Arc<Cluster>, run: &Run) {
    let (world, id) = (&cluster.world, &run.submit.id);
    let node = world.chance.pick(&cluster.nodes());
    let old_disk = world.drives.lock()[node].files().clone();
    run.delete().await;
    let_tombstone_go(cluster, id).await;

    cluster.kill(node);
    world.drives.lock()[node].replace(old_disk);
    cluster.start(node);
    until(|| !has_trace(cluster, id)).await;
    run.check_is_gone().await;

    // The other runs are behind the horizon too, and must not be taken for deleted ones.
    if world.chance.one_in(2) {
        cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
        lose_catalog(world);
        start_one_by_one(cluster);
        sleep(SLOWEST_START).await;
    }
}

/// Lets months pass, until no trace of a deleted run is left.
pub async fn let_tombstone_go(cluster: &Cluster, id: &str) {
    let world = &cluster.world;
    for _ in 0..3 {
        let horizon = || world.catalog.lock().entries.get("horizon").cloned();
        until(|| horizon().is_some()).await;
        let before = horizon();
        *world.leapt.lock() += LEAP;
        until(|| horizon() != before).await;
    }
    until(|| !has_trace(cluster, id)).await;
    world.count("tombstones that were let go");
}

pub fn lose_catalog(world: &World) {
    world.catalog.lock().go_back_to(Entries::new());
    world.auditor.lock().catalog_went_back();
}

fn has_trace(cluster: &Cluster, id: &str) -> bool {
    let (world, in_path) = (&cluster.world, format!("/{id}@"));
    let is_on = |node: usize| world.drives.lock()[node].paths().any(|path| path.contains(&in_path));
    let is_in_catalog = |prefix| world.catalog.lock().entries.contains_key(&format!("{prefix}/{id}"));
    is_in_catalog("runs") || is_in_catalog("watermarks") || cluster.nodes().into_iter().any(is_on)
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(200)).await;
    }
}
