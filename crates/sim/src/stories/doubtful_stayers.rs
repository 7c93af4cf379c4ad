//! One of three machines is drained, and one of the two that stay only looks unfit.

use std::{sync::Arc, time::Duration};

use baton_frontend::Worker;
use futures::FutureExt;
use tokio::time::sleep;

use super::{stalled_disks::set, start_machines};
use crate::{
    checks::durable::RULE,
    cluster::{Cluster, name},
    world::DriveHealth,
};

/// It has just woken from a long freeze.
pub async fn just_woken(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    world.scheduler.freeze(cluster.process(1));
    sleep(world.chance.millis(45_000..=50_000)).await;
    world.scheduler.thaw(cluster.process(1));
    match cluster.request(0, |worker: Worker| async move { worker.drain(&name(2)).await }.boxed()).await {
        Some(Ok(())) => world.count("drains that counted on a machine which had just woken"),
        outcome => world.violate(RULE, format!("a drain beside two sound machines gave {outcome:?}")),
    }
}

/// Its disk is slow, but has not stalled.
pub async fn with_a_slow_disk(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    set(&cluster, &[1], DriveHealth::Slow(2300));
    let began = world.now();
    match cluster.request(0, |worker: Worker| async move { worker.drain(&name(2)).await }.boxed()).await {
        Some(Ok(())) if world.now() - began > Duration::from_secs(5) => {
            world.count("drains that waited for a slow disk")
        }
        Some(Ok(())) => {}
        outcome => world.violate(RULE, format!("a drain beside a slow disk gave {outcome:?}")),
    }
}
