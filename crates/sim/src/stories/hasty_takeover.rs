//! A bystander cannot reach a run's coordinator, which goes on renewing its lease. Each time that it looks into the run,
//! it has already been waiting for that worker, so its own call may fail almost at once. It must not take the run over.

use std::{sync::Arc, time::Duration};

use baton_frontend::{Terms, Worker};
use baton_protocol::view::Control;
use futures::future::join;
use tokio::time::sleep;

use super::start_machines;
use crate::{
    clients::ask,
    cluster::{Cluster, name},
    data::{Arriving, DAYS},
    run::Run,
    scenario::in_time,
    workflows,
};

const RULE: &str = "a coordinator that renews its lease keeps its run";
const ATTEMPTS: usize = 10;

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 5).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(2));
    in_time(&cluster, "the submission", run.submit()).await;
    sleep(Duration::from_secs(5)).await;

    let before = run.status().await;
    let mut nodes = cluster.nodes().into_iter();
    let coordinator = nodes.clone().find(|&node| Some(name(node)) == before.coordinator).expect("the run has begun");
    let bystander = nodes.find(|&node| !before.workers.contains(&name(node))).expect("the run is narrow");
    let (near, far) = (cluster.machine(coordinator), cluster.machine(bystander));
    world.wires.lock().cuts.extend([(near, far), (far, near)]);
    for _ in 0..ATTEMPTS {
        // A list of the workers calls them all, and a resume has the worker look whether the run has a coordinator.
        let list = ask(&cluster, bystander, async |worker| worker.workers().await);
        let resume = async {
            sleep(chance.millis(0..=1500)).await;
            let resume = async |worker: Worker| worker.control("run", Control::Resume, Terms::default()).await;
            ask(&cluster, bystander, resume).await
        };
        join(list, resume).await;
        sleep(Duration::from_secs(3)).await;
    }
    let after = run.status().await;
    if after.coordinator == before.coordinator {
        world.count("coordinators that a bystander could not reach");
    } else {
        world.violate(RULE, format!("w{coordinator} was replaced: {after:?}"));
    }

    world.wires.lock().cuts.clear();
    world.mended();
    (2..=DAYS).for_each(|day| stream.deliver(day).expect("/tmp can be written"));
    in_time(&cluster, "the output", run.follow()).await;
}
