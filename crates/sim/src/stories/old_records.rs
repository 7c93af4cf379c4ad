//! A run was deleted so long ago that its tombstone has gone, but one disk still has its live record. The power fails
//! just as that worker is getting rid of it, and the catalog is lost too. The run must not come back, and its
//! files must go.
//!
//! The disk is either one from before the delete, or a current one with the tombstone in one of the record's two files
//! and the live record in the other.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::start_machines;
use crate::{
    checks::orders::records_on,
    cluster::Cluster,
    data,
    faults::start_one_by_one,
    long_after::{let_tombstone_go, lose_catalog},
    run::Run,
    scenario::in_time,
    workflows,
};

/// Long enough for every worker to have read the records.
const SETTLING_TIME: Duration = Duration::from_secs(5);

pub async fn story(cluster: Arc<Cluster>, _seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 3).await;
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), data::complete(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    in_time(&cluster, "the output", run.follow()).await;
    // Late copies of the submission must arrive before the months pass: no request is held up for that long.
    sleep(4 * SETTLING_TIME).await;
    let node = chance.pick(&cluster.nodes());
    let files = || world.drives.lock()[node].files().clone();
    let before_delete = files();

    run.delete().await;
    while !records_on(&world.drives.lock()[node], "run").any(|record| record.is_deleted()) {
        sleep(Duration::from_millis(1)).await;
    }
    let mut records = files();
    records.retain(|path, _| path.starts_with("records-4/"));
    in_time(&cluster, "the tombstone to go", let_tombstone_go(&cluster, "run")).await;
    sleep(SETTLING_TIME).await;

    cluster.kill(node);
    let is_old = chance.one_in(2);
    let disk = if is_old { before_delete } else { files().into_iter().chain(records).collect() };
    world.drives.lock()[node].replace(disk);
    cluster.start(node);
    let until_one_is_removed = async {
        while files().keys().filter(|path| path.starts_with("records-4/")).count() == 2 {
            sleep(Duration::from_millis(1)).await;
        }
    };
    let _ = timeout(if is_old { chance.millis(0..=100) } else { SETTLING_TIME }, until_one_is_removed).await;
    if records_on(&world.drives.lock()[node], "run").next().is_some() {
        world.count("power cuts that found a long deleted run on a disk");
    }
    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    lose_catalog(world);
    start_one_by_one(&cluster);
    sleep(4 * SETTLING_TIME).await;
    in_time(&cluster, "a status", run.check_is_gone()).await;
    in_time(&cluster, "the run's files to go", async {
        while files().keys().any(|path| path.starts_with("checkpoints-")) {
            sleep(SETTLING_TIME).await;
        }
    })
    .await;
}
