//! A run fits by none of its plans, and comparing them takes longer than a lease lasts. Its coordinator must keep the run
//! meanwhile. If the run is cancelled then, the next in the queue must not wait for the comparison to end.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::{Control, Phase};
use futures::future::join;
use tokio::time::{Instant, sleep};

use super::start_machines;
use crate::{checks::queue, cluster::Cluster, data, run::Run, workflows};

const RULE: &str = "a coordinator that compares plans keeps its run";
const SLOWEST_JOB_MS: u64 = 20_000;
const LOOK_GAP: Duration = Duration::from_millis(500);
const TIME_TO_GIVE_BACK: Duration = Duration::from_secs(3);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    *cluster.has_little_memory.lock() = true;
    cluster.tuning.lock().least_operator_bytes = 0;
    cluster.tuning.lock().admission.turn = Duration::from_secs(36_000);
    start_machines(&cluster, 2).await;
    let workflow = workflows::named("thresholds");
    let [mut first, mut next] = ["a", "b"].map(|id| Run::new(&cluster, id.into(), workflow, data::complete(), Some(2)));
    join(first.submit(), next.submit()).await;
    world.wires.lock().slow_processors.extend([(0, SLOWEST_JOB_MS), (1, SLOWEST_JOB_MS)]);
    sleep(TIME_TO_GIVE_BACK).await;
    if first.status().await.phase == Phase::Queued {
        std::mem::swap(&mut first, &mut next);
    }

    let coordinator = first.status().await.coordinator;
    let cancel_at = seed.is_multiple_of(2).then(|| Instant::now() + chance.millis(0..=200_000));
    while cancel_at.is_none_or(|at| Instant::now() < at) {
        let status = first.status().await;
        if status.coordinator.is_none() || status.phase.has_ended() {
            if status.reason.is_some_and(|reason| reason.starts_with("too little room")) {
                world.count("runs that kept their coordinator through slow comparisons");
            }
            return;
        } else if status.coordinator != coordinator {
            return world.violate(RULE, format!("{coordinator:?} was replaced: {status:?}"));
        }
        sleep(LOOK_GAP).await;
    }
    first.control(Control::Cancel).await;
    sleep(TIME_TO_GIVE_BACK).await;
    let status = next.status().await;
    if status.phase == Phase::Queued {
        world.violate(queue::RULE, format!("it waits for a run that is cancelled: {status:?}"));
    }
}
