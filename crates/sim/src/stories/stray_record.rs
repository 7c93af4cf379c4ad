//! The catalog has a staged record that no worker has heard of, as if its writer had died. Its run must be read, and go on.

use std::{sync::Arc, time::Duration};

use baton_catalog::Entry;
use tokio::time::sleep;

use super::{finish_stream, handovers, start_machines, stream_up_to};
use crate::{cluster::Cluster, scenario::in_time};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    let (stream, run) = stream_up_to(&cluster, seed, 2).await;
    sleep(Duration::from_secs(5)).await;

    stage_a_record(&cluster, seed);
    in_time(&cluster, "a status", run.status()).await;
    finish_stream(&cluster, &stream, &run, 3).await;
    world.count("runs that went on from a record that no worker had heard of");
}

pub fn stage_a_record(cluster: &Cluster, revision: u64) {
    let mut record = handovers::record(cluster);
    record.sequence += 1;
    let (key, value) = ("staged/runs/run".to_owned(), serde_json::to_vec(&record).expect("a record is plain data"));
    cluster.world.catalog.lock().entries.insert(key.clone(), Entry { key, value: value.into(), revision });
}
