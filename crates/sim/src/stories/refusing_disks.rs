//! Too many disks are full.

use std::{sync::Arc, time::Duration};

use baton_store::parse_path;
use tokio::time::sleep;

use super::{finish_stream, handovers, stalled_disks::set, start_machines, stray_record::stage_a_record, stream_up_to};
use crate::{cluster::Cluster, data, run::Run, scenario::in_time, workflows, world::DriveHealth};

/// Everything restarts with a write of the run unconfirmed. The workers get it as mirrors, and cannot read the catalog.
pub async fn through_a_restart(cluster: Arc<Cluster>, seed: u64) {
    start_machines(&cluster, 2).await;
    let (stream, run) = stream_up_to(&cluster, seed, 2).await;
    in_time(&cluster, "a status", run.status()).await;
    sleep(Duration::from_secs(5)).await;

    cluster.nodes().into_iter().for_each(|node| cluster.kill(node));
    stage_a_record(&cluster, seed);
    set(&cluster, &[1], DriveHealth::Full);
    cluster.world.catalog.lock().restart();
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    for node in cluster.nodes() {
        sleep(Duration::from_secs(5)).await;
        run.status_at(node).await;
    }
    set(&cluster, &[1], DriveHealth::Sound);
    finish_stream(&cluster, &stream, &run, 3).await;
    cluster.world.count("runs whose status did not go back beside a full disk");
}

/// A stream fails, and only two of four disks take the digests of its last batches.
pub async fn at_a_failure(cluster: Arc<Cluster>, _: u64) {
    start_machines(&cluster, 4).await;
    let run = Run::new(&cluster, "run".into(), workflows::named("fails"), data::complete(), None);
    // The error's message is written just before them.
    let is_message = |path: &String| parse_path(path).is_some_and(|(_, file)| file.version == 11);
    let fill = async {
        while !cluster.world.drives.lock().iter().any(|drive| drive.files().keys().any(is_message)) {
            sleep(Duration::from_millis(1)).await;
        }
        set(&cluster, &[2, 3], DriveHealth::Full);
        sleep(Duration::from_secs(3)).await;
        set(&cluster, &[2, 3], DriveHealth::Sound);
    };
    in_time(&cluster, "the error", futures::future::join(run.submit(), fill)).await;
    in_time(&cluster, "the failure", run.follow()).await;
    if handovers::record(&cluster).failed_batches().is_some() {
        cluster.world.count("failed runs that named their last batches");
    }
}
