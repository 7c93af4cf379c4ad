//! The catalog has a record of a term that it has never begun, and that no worker has heard of. Its run must be read, and
//! go on.

use std::{sync::Arc, time::Duration};

use baton_protocol::record::RunRecord;
use tokio::time::sleep;

use super::{finish_stream, start_machines, stream_up_to};
use crate::{cluster::Cluster, scenario::in_time};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    let (stream, run) = stream_up_to(&cluster, seed, 2).await;
    sleep(Duration::from_secs(5)).await;

    world.catalog.lock().entries.entry("runs/run".into()).and_modify(|entry| {
        let mut record: RunRecord = serde_json::from_slice(&entry.value).expect("the entry holds a record");
        record.term += 5 << 32;
        entry.value = serde_json::to_vec(&record).expect("a record is plain data").into();
        entry.revision += 1;
    });
    in_time(&cluster, "a status", run.status()).await;
    finish_stream(&cluster, &stream, &run, 3).await;
    world.count("runs that went on from a record of an unknown term");
}
