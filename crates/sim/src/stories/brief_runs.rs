//! Brief runs in a fleet that is large enough to give each one machine. That machine stops, drains, dies or is cut off.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_frontend::Worker;
use baton_protocol::record::RunRecord;
use futures::{
    FutureExt,
    future::{join, join_all},
};
use tokio::time::sleep;

use crate::{
    clients::insist,
    cluster::{Cluster, name},
    data,
    run::Run,
    scenario::in_time,
    workflows,
    world::MachineId,
};

const RULE: &str = "a brief run gets one sound machine";
const MACHINES: usize = 12;
const WORKERS_EACH: usize = 4;
/// Most workers' own rounds take longer.
const TIME_TO_LEARN: Duration = Duration::from_secs(2);

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    *cluster.least_memory_bytes.lock() = 1 << 30;
    let nodes = Vec::from_iter((0..MACHINES * WORKERS_EACH).map(|node| cluster.add(node / WORKERS_EACH)));
    join_all(nodes.iter().map(|&node| cluster.request(node, |worker| async move { worker.ready().await }.boxed())))
        .await;
    sleep(Duration::from_secs(10)).await;

    let stopping = play(&cluster, "first", |_| {}).await;
    let stop = |node| cluster.request(node, |worker| async move { worker.prepare_to_stop().await }.boxed());
    join_all(cluster.nodes_on(stopping).into_iter().map(stop)).await;

    let drained = play(&cluster, "second", |_| {}).await;
    let drain = |node| insist(&cluster, move |worker: Worker| async move { worker.drain(&name(node)).await });
    in_time(&cluster, "the drains", join_all(cluster.nodes_on(drained).into_iter().map(drain))).await;
    sleep(TIME_TO_LEARN).await;

    let strike = |machine| match world.chance.below(3) {
        0 => cluster.nodes_on(machine).into_iter().for_each(|node| cluster.kill(node)),
        1 => cluster.cut_power(machine),
        _ => {
            let others = cluster.machines().into_iter().filter(|&other| other != machine);
            world.wires.lock().cuts.extend(others.flat_map(|other| [(machine, other), (other, machine)]));
        }
    };
    if [stopping, drained].contains(&play(&cluster, "third", strike).await) || drained == stopping {
        world.violate(RULE, "it was placed on a machine that stops or drains");
    }
    if record(&cluster, "third").is_some_and(|record| record.epoch > 1) {
        world.count("brief runs that outlived their only machine");
    }
}

/// Follows a run to its end. Its first epoch's machine is passed to `strike` as soon as it is known, and given.
async fn play(cluster: &Arc<Cluster>, id: &str, strike: impl FnOnce(MachineId)) -> MachineId {
    let run = Run::new(cluster, id.into(), workflows::named("thresholds"), data::complete(), Some(WORKERS_EACH));
    let watch = async {
        let workers = loop {
            match record(cluster, id).filter(|record| record.epoch > 0) {
                Some(record) => break record.workers,
                None => sleep(Duration::from_millis(1)).await,
            }
        };
        let nodes = cluster.nodes().into_iter().filter(|&node| workers.contains(&name(node)));
        let machines = BTreeSet::from_iter(nodes.map(|node| cluster.machine(node)));
        if machines.len() > 1 {
            cluster.world.violate(RULE, format!("{id} has {workers:?}"));
        }
        let machine = *machines.first().expect("an epoch has workers");
        strike(machine);
        machine
    };
    let follow = async {
        run.submit().await;
        run.follow().await;
    };
    in_time(cluster, "a brief run", join(watch, follow)).await.0
}

pub(super) fn record(cluster: &Cluster, id: &str) -> Option<RunRecord> {
    let entries = &cluster.world.catalog.lock().entries;
    let entry = entries.get(&format!("staged/runs/{id}")).or_else(|| entries.get(&format!("runs/{id}")))?;
    serde_json::from_slice(&entry.value).ok()
}
