//! One of two machines comes back with an empty disk, and the run goes on at once. Its next checkpoint inherits files
//! that only the other machine has, and may not be committed until they have been copied.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::{finish_stream, start_machines, stream_up_to};
use crate::{cluster::Cluster, world::Files};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 2).await;
    let saved = chance.within(2..=12);
    let (stream, run) = stream_up_to(&cluster, seed, saved).await;

    let node = chance.below(2);
    cluster.kill(node);
    world.drives.lock()[node].replace(Files::new());
    world.auditor.lock().are_losses_known = true;
    stream.deliver(saved + 1).expect("/tmp can be written");
    sleep(Duration::from_secs(3) + chance.millis(0..=3000)).await;
    cluster.start(node);
    finish_stream(&cluster, &stream, &run, saved + 2).await;
    world.count("runs that went on with an emptied machine");
}
