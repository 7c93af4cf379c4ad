//! For a while, one of two disks fails the first fsync after each write, and reports success to the second. Its worker may
//! restart meanwhile. Nothing may be committed on the strength of such a file.

use std::sync::Arc;

use tokio::time::sleep;

use super::{finish_stream, start_machines, stream_up_to};
use crate::{cluster::Cluster, world::DriveHealth};

const SAVED: u64 = 3;

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 2).await;
    let (stream, run) = stream_up_to(&cluster, seed, SAVED).await;

    let node = chance.below(2);
    world.drives.lock()[node].health = DriveHealth::LosingWrites;
    stream.deliver(SAVED + 1).expect("/tmp can be written");
    sleep(chance.millis(0..=2000)).await;
    if chance.one_in(2) {
        cluster.kill(node);
        cluster.start(node);
    }
    sleep(chance.millis(3000..=10_000)).await;
    world.drives.lock()[node].health = DriveHealth::Sound;
    world.mended();
    finish_stream(&cluster, &stream, &run, SAVED + 2).await;
    world.count("runs that outlasted failed fsyncs");
}
