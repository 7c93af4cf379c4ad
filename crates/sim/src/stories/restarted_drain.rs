//! A worker starts again after its drain has ended, and so is wanted again.

use std::{sync::Arc, time::Duration};

use baton_frontend::Worker;
use baton_protocol::view::WorkerStatus;
use futures::future::join;
use tokio::time::sleep;

use super::{start_machines, stream_up_to};
use crate::{
    checks::durable::RULE,
    clients::{ask, drain, insist},
    cluster::{Cluster, name},
    operator::{is_listed, rosters},
    scenario::{in_time, settle},
    world::{CatalogHealth, NodeId},
};

const DRAINED: NodeId = 4;
const MOMENT: Duration = Duration::from_millis(500);

/// It has just said that it is drained, and the list of workers still waits for another's answer.
pub async fn during_the_report(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 5).await;
    let _run = stream_up_to(&cluster, seed, 3).await;
    in_time(&cluster, "the drain", drain_and_keep(&cluster)).await;
    let slow = cluster.process(3);
    world.scheduler.freeze(slow);
    let restart = async {
        sleep(MOMENT).await;
        cluster.kill(DRAINED);
        cluster.start(DRAINED);
        sleep(2 * MOMENT).await;
        world.scheduler.thaw(slow);
    };
    let (workers, ()) = join(ask(&cluster, 0, async |worker: Worker| worker.workers().await), restart).await;
    match workers {
        Some(Ok(workers)) if is_drained(&workers) => world.violate(RULE, "a working member is called drained"),
        Some(Ok(_)) => world.count("restarted workers that were not called drained"),
        _ => {}
    }
    drain(&cluster, DRAINED);
    settle(&cluster).await;
}

/// It is drained again while it enrols. It must not be left a witness, or the others would wait for it once it is taken away.
pub async fn and_drained_again(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 5).await;
    in_time(&cluster, "the first drain", drain_and_keep(&cluster)).await;
    for _ in 0..10 {
        world.catalog.lock().health = CatalogHealth::Slow(chance.within(50..=600));
        cluster.kill(DRAINED);
        cluster.start(DRAINED);
        sleep(chance.millis(0..=3000)).await;
        in_time(&cluster, "another drain", drain_and_keep(&cluster)).await;
        sleep(10 * MOMENT).await;
        if is_listed(&cluster, DRAINED) || rosters(&cluster).iter().any(|it| it.machine_of(&name(DRAINED)).is_some()) {
            world.violate(RULE, "a drained worker still counts");
        }
        world.count("workers that were drained again");
    }
}

async fn drain_and_keep(cluster: &Cluster) {
    loop {
        let _ = insist(cluster, async |worker: Worker| worker.drain(&name(DRAINED)).await).await;
        if insist(cluster, async |worker: Worker| worker.workers().await).await.is_ok_and(|it| is_drained(&it)) {
            return;
        }
        sleep(MOMENT / 5).await;
    }
}

fn is_drained(workers: &[WorkerStatus]) -> bool {
    workers.iter().any(|worker| worker.name == name(DRAINED) && worker.drained)
}
