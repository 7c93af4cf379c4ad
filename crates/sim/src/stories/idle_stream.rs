//! A run waits for its stream, in an epoch that has saved nothing, and has the memory that another run needs. It must give
//! way, stay away for as long as its batch does, and then go on by itself.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::{finish_stream, start_machines, stream_up_to};
use crate::{checks::queue, cluster::Cluster, data, run::Run, workflows};

/// A turn takes 30 s at most, and a run that cannot yield is waited for ten times as long.
const TIME_FOR_A_RUN: Duration = Duration::from_secs(120);
const SAVED: u64 = 3;

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    *cluster.has_little_memory.lock() = true;
    start_machines(&cluster, 2).await;
    let (stream, daily) = stream_up_to(&cluster, seed, SAVED).await;
    let victim = chance.pick(&cluster.nodes());
    cluster.kill(victim);
    cluster.start(victim);
    sleep(Duration::from_secs(10)).await;

    let epoch = daily.status().await.epoch;
    for number in 0..2 {
        let other = Run::new(&cluster, format!("other-{number}"), workflows::named("settles"), data::complete(), None);
        other.submit().await;
        if timeout(TIME_FOR_A_RUN, other.follow()).await.is_err() {
            world.violate(queue::RULE, format!("it starves behind a run that only waits: {:?}", other.last_status()));
        }
        sleep(chance.millis(0..=10_000)).await;
    }
    let status = daily.status().await;
    if status.epoch != epoch || !status.reason.as_ref().is_some_and(|reason| reason.contains("waiting for _SUCCESS")) {
        world.violate(queue::RULE, format!("it does not just wait for its batch: {status:?}"));
    }
    if status.coordinator.is_none() {
        world.count("streams that gave way while they waited");
    }
    finish_stream(&cluster, &stream, &daily, SAVED + 1).await;
}
