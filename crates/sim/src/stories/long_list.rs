//! A worker of a fleet that is not small starts again beside a slow catalog. All its tasks want the list of members at once.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::start_machines;
use crate::{cluster::Cluster, world::CatalogHealth};

const MACHINES: usize = 10;
const TIME_TO_SETTLE: Duration = Duration::from_secs(10);

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, MACHINES).await;
    sleep(TIME_TO_SETTLE).await;
    let node = world.chance.below(MACHINES);
    cluster.kill(node);
    world.catalog.lock().health = CatalogHealth::Slow(200);
    world.catalog.lock().member_reads.clear();
    cluster.start(node);
    sleep(TIME_TO_SETTLE).await;
    let reads = world.catalog.lock().member_reads[&node];
    (0..reads).for_each(|_| world.count("reads of the members by a worker that starts"));
}
