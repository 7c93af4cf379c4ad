//! A fleet of three has had many more workers, which were drained, were forgotten or have long been dead. Their machines are
//! off, and their names come first. The three must do as well as if they had always been alone.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{start_machines, stream_up_to};
use crate::{
    checks::durable::REPAIR_RULE,
    clients::{drain, forget},
    cluster::{Cluster, Role},
    copies::record_on,
    data,
    run::Run,
    scenario::in_time,
    workflows,
    world::{Files, NodeId},
};

const RULE: &str = "runs do not wait for workers that have left";
/// The last by name.
const STAYING: [NodeId; 3] = [7, 8, 9];
const MACHINES: usize = 68;
const DELETED_RUNS: usize = 6;
const TIME_TO_RETIRE: Duration = Duration::from_secs(120);
const TIME_TO_COPY: Duration = Duration::from_secs(20);
const TIME_TO_GO_ON: Duration = Duration::from_secs(30);

/// Each of the three disks is replaced in turn. Every tombstone must be on two of them again.
pub async fn and_new_disks(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 30).await;
    // A submission needs most machines that are not gone.
    let runs = Vec::from_iter((0..DELETED_RUNS).map(|number| short_run(&cluster, number)));
    for run in &runs {
        in_time(&cluster, "the submission", run.submit()).await;
    }
    shrink(&cluster, ["are drained", "are forgotten", "die"][seed as usize % 3]).await;
    for run in &runs {
        in_time(&cluster, "the delete", run.delete()).await;
    }
    for node in STAYING {
        cluster.kill(node);
        world.drives.lock()[node].replace(Files::new());
        cluster.start(node);
        sleep(TIME_TO_COPY).await;
    }
    for number in 0..DELETED_RUNS {
        let has = |&node: &NodeId| {
            record_on(&world.drives.lock()[node], &format!("run-{number}")).is_some_and(|it| it.is_deleted())
        };
        if STAYING.into_iter().filter(has).count() < 2 {
            world.violate(REPAIR_RULE, "a tombstone is on fewer than two disks");
        }
        world.count("tombstones that outlasted their disks");
    }
}

/// The three lose power. A run must soon go on, and a new one must soon begin.
pub async fn and_a_power_cut(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, MACHINES).await;
    shrink(&cluster, ["are drained", "are forgotten"][seed as usize % 2]).await;
    let (stream, run) = stream_up_to(&cluster, seed, 1).await;
    STAYING.into_iter().for_each(|node| cluster.cut_power(cluster.machine(node)));
    world.catalog.lock().restart();
    STAYING.into_iter().for_each(|node| cluster.start(node));
    stream.deliver(2).expect("/tmp can be written");
    // To ask for the run would draw attention to it.
    sleep(TIME_TO_GO_ON).await;
    if in_time(&cluster, "a status", run.status()).await.saved_version < 2 {
        world.violate(RULE, "a run has not gone on after a power cut");
    }

    in_time(&cluster, "the delete", run.delete()).await;
    STAYING.into_iter().for_each(|node| cluster.kill(node));
    STAYING.into_iter().for_each(|node| cluster.start(node));
    let new = short_run(&cluster, 0);
    let whole = async {
        new.submit().await;
        new.follow().await;
    };
    if timeout(TIME_TO_GO_ON, whole).await.is_err() {
        world.violate(RULE, "a new run has waited for workers that have left");
    }
    world.count("small fleets that did not wait for their former members");
}

fn short_run(cluster: &Arc<Cluster>, number: usize) -> Arc<Run> {
    Run::new(cluster, format!("run-{number}"), workflows::named("settles"), data::complete(), None)
}

/// Takes all but three machines away.
async fn shrink(cluster: &Arc<Cluster>, how: &str) {
    let leaving = Vec::from_iter(cluster.nodes().into_iter().filter(|node| !STAYING.contains(node)));
    if how == "are drained" {
        leaving.iter().for_each(|&node| drain(cluster, node));
        while cluster.nodes() != STAYING {
            sleep(Duration::from_secs(1)).await;
        }
    }
    for &node in &leaving {
        cluster.cut_power(cluster.machine(node));
        cluster.set_role(node, Role::Gone);
    }
    if how == "are forgotten" {
        join_all(leaving.iter().map(|&node| forget(cluster, node))).await;
    }
    sleep(if how == "die" { TIME_TO_RETIRE } else { TIME_TO_COPY }).await;
}
