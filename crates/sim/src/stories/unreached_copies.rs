//! A partial partition keeps one of a run's two workers from the machines that have its files, or could keep them.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::{finish_stream, start_machines};
use crate::{
    cluster::{Cluster, name},
    data::Arriving,
    faults::{Fault, Saboteur},
    run::Run,
    scenario::in_time,
    workflows,
};

const RULE: &str = "a run goes on if one of its workers reaches the disks that it needs";
const MACHINES: usize = 10;
const TIME_TO_GO_ON: Duration = Duration::from_secs(60);

/// The other worker dies, while all but the coordinator reach only the coordinator. Whichever takes its place must read
/// files of the checkpoint that only the coordinator can get at.
pub async fn reading(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    let (stream, run) = begin(&cluster, seed).await;
    let status = run.status().await;
    let others = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| Some(name(node)) != status.coordinator));
    let victim = *others.iter().find(|&&node| status.workers.contains(&name(node))).expect("the run has two workers");
    let machines = Vec::from_iter(others.iter().map(|&node| cluster.machine(node)));
    let paths = machines.iter().flat_map(|&from| machines.iter().map(move |&to| (from, to)));
    world.wires.lock().cuts.extend(paths.filter(|(from, to)| from != to));
    cluster.kill(victim);
    match timeout(TIME_TO_GO_ON, advance(&stream, &run, 5)).await {
        Ok(()) => world.count("runs that went on with a worker that reaches only its coordinator"),
        Err(_) => world.violate(RULE, format!("{:?}", run.status().await)),
    }

    world.wires.lock().cuts.clear();
    cluster.start(victim);
    world.mended();
    finish_stream(&cluster, &stream, &run, 6).await;
}

/// The coordinator's disk is full, and it reaches only the other worker, which reaches everyone.
pub async fn writing(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    let (stream, run) = begin(&cluster, seed).await;
    let status = run.status().await;
    let (inside, outside): (Vec<_>, Vec<_>) =
        cluster.nodes().into_iter().partition(|&node| status.workers.contains(&name(node)));
    let victim = *inside.iter().find(|&&node| Some(name(node)) == status.coordinator).expect("the run has begun");
    let (near, far) = (cluster.machine(victim), outside.iter().map(|&node| cluster.machine(node)));
    world.wires.lock().cuts.extend(Vec::from_iter(far.flat_map(|far| [(near, far), (far, near)])));
    let remedy = Saboteur::new(cluster.clone()).strike(Fault::FullDisk, victim);
    match timeout(TIME_TO_GO_ON, advance(&stream, &run, 5)).await {
        Ok(()) => world.count("runs that left a coordinator which could not save"),
        Err(_) => world.violate(RULE, format!("{:?}", run.status().await)),
    }

    world.wires.lock().cuts.clear();
    remedy(&cluster);
    finish_stream(&cluster, &stream, &run, 6).await;
}

async fn begin(cluster: &Arc<Cluster>, seed: u64) -> (Arriving, Arc<Run>) {
    start_machines(cluster, MACHINES).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(cluster, format!("run-{seed}"), workflows::named("history"), stream.root(), Some(2));
    in_time(cluster, "the submission", run.submit()).await;
    for day in 2..=4 {
        in_time(cluster, "the first versions", advance(&stream, &run, day)).await;
    }
    (stream, run)
}

async fn advance(stream: &Arriving, run: &Run, day: u64) {
    stream.deliver(day).expect("/tmp can be written");
    while run.status().await.saved_version < day {
        sleep(Duration::from_millis(200)).await;
    }
}
