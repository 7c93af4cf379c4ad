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
        after if after < before => world.violate(RULE, format!("it was {before:?}, and is {after:?}")),
        Some(4..) => world.count("epochs without a version that outlived the catalog"),
        _ => {}
    }
    finish_stream(&cluster, &stream, &run, 3).await;
}

/// The catalog restarts, and all disks but one stall as soon as it answers. The run goes through some
/// epochs, and then the power fails, and that disk and the catalog are lost.
pub async fn just_after_an_opening(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    let (stream, run) = stream_up_to(&cluster, seed, 2).await;
    sleep(Duration::from_secs(5)).await;
    let coordinator = in_time(&cluster, "a status", run.status()).await.coordinator;
    let mut stalled = cluster.nodes();
    let sound = stalled.remove(stalled.iter().position(|&node| Some(name(node)) == coordinator).unwrap_or(0));
    world.catalog.lock().restart();
    in_time(&cluster, "the recovery", async {
        while !world.catalog.lock().is_answering() {
            sleep(Duration::from_millis(1)).await;
        }
    })
    .await;
    set(&cluster, &stalled, DriveHealth::Stalled);
    for _ in 0..3 {
        sleep(Duration::from_secs(1)).await;
        cluster.kill(sound);
        cluster.start(sound);
    }
    sleep(Duration::from_secs(15)).await;
    // A refusal would keep the rule too.
    let before = run.status_at(sound).await.map(|status| status.epoch);
    if before.is_some_and(|shown| shown < Some(super::epochs_begun(&cluster))) {
        world.count("statuses that left out an epoch which was not confirmed");
    }

    cluster.nodes().into_iter().for_each(|node| cluster.cut_power(cluster.machine(node)));
    set(&cluster, &cluster.nodes(), DriveHealth::Sound);
    world.drives.lock()[sound].replace(Default::default());
    lose_catalog(world);
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    let after = in_time(&cluster, "a status", run.status()).await.epoch;
    finish_stream(&cluster, &stream, &run, 3).await;
    let last = in_time(&cluster, "a status", run.status()).await.epoch;
    if last.is_none() || ![before.flatten(), after, last].iter().flatten().is_sorted() {
        world.violate(RULE, format!("it was {before:?}, then {after:?}, and is {last:?}"));
    }
}
