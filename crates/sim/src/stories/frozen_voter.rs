//! A worker freezes while a run waits for its stream, so the coordinator asks it in vain whether it sees the batch. Then
//! the batch arrives. It must be pinned at once, and not only when the question has timed out.

use std::{sync::Arc, time::Duration};

use baton_protocol::record::RunRecord;
use tokio::time::sleep;

use super::{finish_stream, start_machines, stream_up_to};
use crate::{
    cluster::{Cluster, name},
    copies::record_on,
};

const SAVED: u64 = 3;
/// The coordinator asks others twice a second. Two such times pass before the frozen worker is given up.
const A_WHILE: Duration = Duration::from_millis(600);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    let (stream, run) = stream_up_to(&cluster, seed, SAVED).await;
    // A change of plan may follow the last version. An epoch that is still starting waits for its workers, not its stream.
    let mut seen = None;
    while seen.replace(run.status().await.epoch) != seen {
        sleep(2 * A_WHILE).await;
    }
    let coordinator = run.status().await.coordinator;
    let others = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| Some(name(node)) != coordinator));
    let frozen = cluster.process(world.chance.pick(&others));

    world.scheduler.freeze(frozen);
    sleep(A_WHILE).await;
    stream.deliver(SAVED + 1).expect("/tmp can be written");
    sleep(A_WHILE).await;
    // A record lists a batch only until its version is saved, which it can be if the run does without the frozen worker.
    let has_batch = |record: RunRecord| record.batches.contains_key(&(SAVED + 1)) || record.saved_version() > SAVED;
    if world.drives.lock().iter().any(|drive| record_on(drive, "run").is_some_and(has_batch)) {
        world.count("batches that were pinned beside a frozen worker");
    }

    world.scheduler.thaw(frozen);
    finish_stream(&cluster, &stream, &run, SAVED + 2).await;
}
