//! The catalog has just recovered when two of three machines lose power. The third writes a run's record in the new term,
//! and dies. The catalog goes back to a backup, and the two finish the run without it. When it returns after all, its
//! record must not pass for the newer one.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::{finish_stream, start_machines, stream_up_to};
use crate::{backup::Backup, clients::forget, cluster::Cluster, scenario::in_time};

const SETTLING_TIME: Duration = Duration::from_secs(15);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    let (stream, run) = stream_up_to(&cluster, seed, 2).await;
    sleep(SETTLING_TIME).await;
    let backup = Backup::take(world);

    world.catalog.lock().restart();
    while !world.catalog.lock().is_answering() {
        sleep(Duration::from_millis(1)).await;
    }
    [0, 1].into_iter().for_each(|node| cluster.cut_power(cluster.machine(node)));
    sleep(SETTLING_TIME).await;
    cluster.kill(2);

    backup.restore_catalog(world);
    [0, 1].into_iter().for_each(|node| cluster.start(node));
    in_time(&cluster, "the operator's command", forget(&cluster, 2)).await;
    finish_stream(&cluster, &stream, &run, 3).await;
    cluster.start(2);
    for _ in 0..50 {
        in_time(&cluster, "a status", run.status()).await;
        sleep(Duration::from_millis(100)).await;
    }
    world.count("runs that outlived the return of a record that no one had acknowledged");
}
