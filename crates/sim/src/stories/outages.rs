//! Outages in which the usual worker cannot do what is needed, so that another must.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::{start_machines, stream_up_to};
use crate::{
    checks::pauses,
    clients::ask,
    cluster::{Cluster, name},
    data::Arriving,
    faults::start_one_by_one,
    run::Run,
    scenario::in_time,
    workflows,
};

/// After a power cut, the first worker by name cannot reach one other. All can be heard, so no operator is needed.
pub async fn broken_path(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 5])).await;
    let (_stream, run) = stream_up_to(&cluster, seed, 2).await;
    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    world.catalog.lock().restart();
    let far = chance.pick(&cluster.machines()[1..]);
    world.wires.lock().cuts.extend([(0, far), (far, 0)]);
    start_one_by_one(&cluster);
    in_time(&cluster, "a status, with one broken path", run.status()).await;
    world.count("recoveries beside a broken path");
}

/// All machines of a large fleet die but one, which has no part in the run, and seldom reads its record.
pub async fn lone_bystander(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    *cluster.least_memory_bytes.lock() = 1 << 30;
    start_machines(&cluster, 80).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(2));
    in_time(&cluster, "the submission", run.submit()).await;
    sleep(Duration::from_secs(10)).await;

    let workers = run.status().await.workers;
    let mut others = cluster.nodes();
    others.retain(|&node| !workers.contains(&name(node)));
    let survivor = chance.pick(&others[3..]);
    cluster.nodes().into_iter().filter(|&node| node != survivor).for_each(|node| cluster.kill(node));
    sleep(Duration::from_secs(10)).await;
    let answer = ask(&cluster, survivor, async |worker| worker.status("run").await).await;
    world.report(pauses::check_stalled(answer.as_ref(), true));
    world.count("outages that a bystander named");
}
