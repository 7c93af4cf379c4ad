//! The path between two busy workers of a run breaks. One of them is left out, and comes back when the path is mended.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::start_machines;
use crate::{
    cluster::{Cluster, name},
    data::Arriving,
    run::Run,
    scenario::in_time,
    workflows,
};

/// So many that a run does not end its epoch for one more that had merely been down.
const MACHINES: usize = 7;

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    *cluster.tuning.lock() = Default::default();
    start_machines(&cluster, MACHINES).await;
    sleep(Duration::from_secs(5)).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(MACHINES));
    let until = async |version, workers| loop {
        let status = run.status().await;
        if status.saved_version >= version && status.workers.len() == workers {
            break status;
        }
        sleep(Duration::from_millis(200)).await;
    };
    in_time(&cluster, "the submission", run.submit()).await;
    let coordinator = in_time(&cluster, "the first version", until(1, MACHINES)).await.coordinator;

    let pair = Vec::from_iter((0..MACHINES).filter(|&node| Some(name(node)) != coordinator).take(2));
    let [one, other] = [0, 1].map(|at| cluster.machine(pair[at]));
    world.wires.lock().cuts.extend([(one, other), (other, one)]);
    (2..=4).for_each(|day| stream.deliver(day).expect("/tmp can be written"));
    let keep_busy = async {
        while run.last_status().is_none_or(|status| status.workers.len() == MACHINES) {
            for &node in &pair {
                world.scheduler.thaw(cluster.process(node));
                sleep(Duration::from_millis(5)).await;
                world.scheduler.freeze(cluster.process(node));
                sleep(Duration::from_millis(200)).await;
            }
        }
        pair.iter().for_each(|&node| world.scheduler.thaw(cluster.process(node)));
    };
    in_time(&cluster, "a smaller worker group", futures::future::join(until(1, MACHINES - 1), keep_busy)).await;
    world.wires.lock().cuts.clear();
    world.mended();
    // An epoch that has saved nothing does not grow.
    sleep(Duration::from_secs(3)).await;
    stream.deliver(5).expect("/tmp can be written");
    in_time(&cluster, "the whole worker group", until(5, MACHINES)).await;
    world.count("busy workers that came back after a cut");
}
