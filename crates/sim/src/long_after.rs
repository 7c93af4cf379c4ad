//! Months pass after a run is deleted, and then a disk comes back that still has the run.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use crate::{
    backup::Backup,
    cluster::Cluster,
    faults::{SLOWEST_START, start_one_by_one},
    run::Run,
    world::{Drive, Entries, World},
};

const LEAP: Duration = Duration::from_secs(17 * 24 * 60 * 60);
/// Long enough for every worker to have read the records.
const SETTLING_TIME: Duration = Duration::from_secs(5);

/// Deletes `run`, and returns once only its tombstone is left, for the second time.
pub async fn outlive(cluster: &Arc<Cluster>, run: &Run) {
    let (world, id) = (&cluster.world, &run.submit.id);
    let (node, backup) = (world.chance.pick(&cluster.nodes()), Backup::take(world));
    run.delete().await;
    until_files_are_gone(cluster, id).await;
    let_months_pass(world).await;

    cluster.kill(node);
    backup.restore_disk(world, node);
    cluster.start(node);
    until_files_are_gone(cluster, id).await;
    run.check_is_gone().await;
    world.count("deletes that outlived an old disk by months");

    // The other runs are as old, and must not be taken for deleted ones.
    if world.chance.one_in(2) {
        cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
        lose_catalog(world);
        start_one_by_one(cluster);
        sleep(SLOWEST_START).await;
    }
}

pub async fn let_months_pass(world: &World) {
    for _ in 0..4 {
        sleep(SETTLING_TIME).await;
        *world.leapt.lock() += LEAP;
    }
    sleep(SETTLING_TIME).await;
}

pub fn lose_catalog(world: &World) {
    world.catalog.lock().go_back_to(Entries::new());
    world.auditor.lock().catalog_went_back();
}

/// Waits until no disk has a file of the deleted run.
pub async fn until_files_are_gone(cluster: &Cluster, id: &str) {
    let in_path = format!("/{id}@");
    let has_more = |drive: &Drive| drive.files().keys().any(|path| path.contains(&in_path));
    while cluster.nodes().into_iter().any(|node| has_more(&cluster.world.drives.lock()[node])) {
        sleep(Duration::from_millis(200)).await;
    }
}
