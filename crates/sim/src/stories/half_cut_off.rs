//! Half of a wide run's workers are cut off from the other half. Neither can confirm a batch, so the run waits. Then
//! one machine changes sides, and the run goes on with the larger.
//!
//! The client that chooses among workers speaks HTTP and is not simulated. This checks what it relies on: some worker
//! says that it coordinates the run, and each that says that it works on the run serves it promptly, from its first
//! version.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::{Phase, Read, Role};
use futures::{FutureExt, future::join_all};
use tokio::time::{sleep, timeout};

use super::start_machines;
use crate::{
    clients::ask,
    cluster::Cluster,
    data::{Arriving, DAYS},
    run::Run,
    scenario::in_time,
    workflows,
    world::{MachineId, NodeId},
};

const RULE: &str = "a follower is served by the workers of a run that saves";
const MACHINES: usize = 24;
/// A follower may wait 5 s in all, and takes about half of that to turn to the right worker.
const TIME_TO_SERVE: Duration = Duration::from_millis(2500);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, MACHINES).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(MACHINES));
    let advance = async |from, to| {
        (from..=to).for_each(|day| stream.deliver(day).expect("/tmp can be written"));
        while run.status().await.saved_version < to {
            sleep(Duration::from_millis(200)).await;
        }
    };
    in_time(&cluster, "the submission", run.submit()).await;
    in_time(&cluster, "the first versions", advance(2, 4)).await;

    let mut near = cluster.machines();
    let mut far = Vec::from_iter((0..MACHINES / 2).map(|_| near.swap_remove(chance.below(near.len()))));
    let cut = |near: &[MachineId], far: &[MachineId]| {
        world.wires.lock().cuts = near.iter().flat_map(|&a| far.iter().flat_map(move |&b| [(a, b), (b, a)])).collect();
    };
    cut(&near, &far);
    stream.deliver(5).expect("/tmp can be written");
    in_time(&cluster, "the pause", check_pause(&cluster, &run)).await;
    near.extend(far.pop());
    cut(&near, &far);
    in_time(&cluster, "versions during the cut", advance(6, 8)).await;

    let status = run.status().await;
    let roles = join_all(cluster.nodes().into_iter().map(|node| check_worker(&cluster, node))).await;
    if !roles.contains(&Role::Coordinator) {
        world.violate(RULE, format!("no worker says that it coordinates {status:?}"));
    }

    world.wires.lock().cuts.clear();
    world.mended();
    in_time(&cluster, "the last versions", advance(9, DAYS)).await;
    in_time(&cluster, "the output", run.follow()).await;
}

async fn check_pause(cluster: &Cluster, run: &Run) {
    loop {
        let status = run.status().await;
        if status.saved_version > 4 {
            cluster.world.violate("half of the machines confirm no batch", format!("{status:?}"));
        }
        let says_why = status.reason.is_some_and(|it| it.contains("13 of 24") && it.contains("No answer from"));
        if status.phase == Phase::Paused && says_why {
            return;
        }
        sleep(Duration::from_millis(200)).await;
    }
}

async fn check_worker(cluster: &Cluster, node: NodeId) -> Role {
    let role = cluster
        .request(node, |worker| async move { worker.role("run").await.expect("nothing is restricted") }.boxed())
        .await;
    let role = role.expect("no worker is killed");
    if role >= Role::Worker {
        let read = Read { from: Some(1), sinks: true, wait_ms: 0 };
        match timeout(TIME_TO_SERVE, ask(cluster, node, async move |worker| worker.read("run", read).await)).await {
            Ok(Some(Ok(page))) if !page.versions.is_empty() => cluster.world.count("pages served during a cut"),
            other => cluster.world.violate(RULE, format!("w{node} is a {role:?}, and gave {other:?}")),
        }
    }
    role
}
