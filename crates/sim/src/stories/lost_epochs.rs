//! A stream that waits for its batch goes through some epochs, which have nothing to save. The last may begin while most disks
//! are stalled. Then the power fails, and the catalog is emptied. The `epoch` that clients see must not go back.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::{finish_stream, stalled_disks::set, start_machines, stream_up_to};
use crate::{
    cluster::{Cluster, name},
    long_after::lose_catalog,
    scenario::in_time,
    world::DriveHealth,
};

const RULE: &str = "a run's epoch never goes back";

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    let (stream, run) = stream_up_to(&cluster, seed, 2).await;
    for round in 0..4 {
        let coordinator = in_time(&cluster, "a status", run.status()).await.coordinator;
        for node in cluster.nodes() {
            if Some(name(node)) == coordinator {
                cluster.kill(node);
                cluster.start(node);
            } else if round == 3 && seed % 2 == 1 {
                set(&cluster, &[node], DriveHealth::Stalled);
            }
        }
        sleep(Duration::from_secs(15)).await;
    }
    let before = in_time(&cluster, "a status", run.status()).await.epoch;

    cluster.nodes().into_iter().for_each(|node| cluster.cut_power(cluster.machine(node)));
    set(&cluster, &cluster.nodes(), DriveHealth::Sound);
    lose_catalog(world);
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    match in_time(&cluster, "a status", run.status()).await.epoch {
        after if after < before => world.violate(RULE, format!("it was {before}, and is {after}")),
        4.. => world.count("epochs without a version that outlived the catalog"),
        _ => {}
    }
    finish_stream(&cluster, &stream, &run, 3).await;
}
