//! A run was deleted months ago, but one disk still has its live record. The power fails just as that worker is getting rid
//! of it, and the catalog is emptied, or goes back to before the delete. The run must not come back, and its files must go.
//!
//! The disk is either one from before the delete, or a current one with the copy of the catalog from before it.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::start_machines;
use crate::{
    backup::Backup,
    cluster::Cluster,
    copies::record_on,
    data,
    faults::start_one_by_one,
    long_after::{let_months_pass, lose_catalog, until_files_are_gone},
    run::Run,
    scenario::in_time,
    workflows,
};

const SETTLING_TIME: Duration = Duration::from_secs(20);

pub async fn story(cluster: Arc<Cluster>, _seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 3).await;
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), data::complete(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    in_time(&cluster, "the output", run.follow()).await;
    sleep(SETTLING_TIME).await;
    let (node, before_delete) = (chance.pick(&cluster.nodes()), Backup::take(world));
    let files = || world.drives.lock()[node].files().clone();
    let mut records = files();
    records.retain(|path, _| path.starts_with("mirror/"));

    run.delete().await;
    while !record_on(&world.drives.lock()[node], "run").is_some_and(|record| record.is_deleted()) {
        sleep(Duration::from_millis(1)).await;
    }
    let_months_pass(world).await;

    cluster.kill(node);
    let mixed = files().into_iter().chain(records).collect();
    if chance.one_in(2) {
        before_delete.restore_disk(world, node)
    } else {
        world.drives.lock()[node].replace(mixed)
    }
    cluster.start(node);
    world.dawdle(chance.any_scale(3000)).await;
    if record_on(&world.drives.lock()[node], "run").is_some_and(|record| !record.is_deleted()) {
        world.count("power cuts that found a long deleted run on a disk");
    }
    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    if chance.one_in(2) {
        before_delete.restore_catalog(world)
    } else {
        lose_catalog(world)
    }
    start_one_by_one(&cluster);
    sleep(SETTLING_TIME).await;
    in_time(&cluster, "a status", run.check_is_gone()).await;
    in_time(&cluster, "the run's files to go", until_files_are_gone(&cluster, "run")).await;
}
