//! Roll calls that are hard to answer in time, and an outage that follows answered ones.

use std::{sync::Arc, time::Duration};

use baton_protocol::record::RunRecord;
use tokio::time::sleep;

use super::{cut_off_worker::cut, start_machines};
use crate::{
    checks::pauses,
    clients::ask,
    cluster::{Cluster, name},
    data::Arriving,
    run::Run,
    scenario::in_time,
    workflows,
    world::{CatalogHealth, NodeId},
};

const LOOK_GAP: Duration = Duration::from_millis(20);
const TIME_TO_NOTICE: Duration = Duration::from_secs(10);
const LARGE_FLEET: usize = 80;

/// The catalog is slow, or loses its quorum while a roll call is open. Three machines reach each other all the time.
pub async fn slow_catalog(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    *cluster.has_little_memory.lock() = true;
    start_machines(&cluster, 4).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    for number in 0..12 {
        let run = Run::new(&cluster, format!("run-{number}"), workflows::named("history"), stream.root(), None);
        in_time(&cluster, "a submission", run.submit()).await;
    }
    let is_slow = seed.is_multiple_of(2);
    if is_slow {
        world.catalog.lock().health = CatalogHealth::Slow(1200);
    }
    cut(&cluster, chance.pick(&cluster.machines()), &cluster.machines());
    for _ in 0..4 {
        for _ in 0..500 {
            if !is_slow && world.catalog.lock().entries.contains_key("roll-call") {
                world.catalog.lock().health = CatalogHealth::Down;
                sleep(Duration::from_secs(4)).await;
                world.catalog.lock().health = CatalogHealth::Sound;
                break;
            }
            sleep(LOOK_GAP).await;
        }
        expect_no_outage(&cluster, TIME_TO_NOTICE).await;
    }
    world.count("cuts beside a slow catalog");
}

/// Of a large fleet only three machines are left. One of them is cut off, again and again.
pub async fn few_survivors(cluster: Arc<Cluster>, seed: u64) {
    let (_stream, workers, bystander) = start_large_fleet(&cluster, seed).await;
    let is_silent = cluster.world.chance.one_in(2);
    let is_left = |node: &NodeId| workers.contains(node) || *node == bystander;
    cluster.nodes().iter().filter(|node| !is_left(node)).for_each(|&node| stop(&cluster, node, is_silent));
    sleep(2 * TIME_TO_NOTICE).await;
    for &victim in workers.iter().cycle().take(6) {
        cut(&cluster, cluster.machine(victim), &cluster.machines());
        expect_no_outage(&cluster, 2 * TIME_TO_NOTICE).await;
        cluster.world.wires.lock().cuts.clear();
        cluster.world.mended();
        sleep(TIME_TO_NOTICE).await;
    }
    cluster.world.count("cuts among the last of a large fleet");
}

/// A bystander of a large fleet is cut off, and its roll calls are answered. Then all others die.
pub async fn late_outage(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    let (_stream, _, last) = start_large_fleet(&cluster, seed).await;
    cut(&cluster, cluster.machine(last), &cluster.machines());
    sleep(chance.millis(10_000..=20_000)).await;
    let is_silent = chance.one_in(2);
    cluster.nodes().into_iter().filter(|&node| node != last).for_each(|node| stop(&cluster, node, is_silent));
    sleep(TIME_TO_NOTICE).await;
    let answer = ask(&cluster, last, async |worker| worker.status("run").await).await;
    world.report(pauses::check_stalled(answer.as_ref(), true));
    world.count("outages that a bystander named after it was cut off");
}

/// With one run. Gives its stream, its two workers, and another that seldom reads its record.
async fn start_large_fleet(cluster: &Arc<Cluster>, seed: u64) -> (Arriving, Vec<NodeId>, NodeId) {
    *cluster.least_memory_bytes.lock() = 1 << 30;
    start_machines(cluster, LARGE_FLEET).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(cluster, "run".into(), workflows::named("history"), stream.root(), Some(2));
    in_time(cluster, "the submission", run.submit()).await;
    sleep(TIME_TO_NOTICE).await;
    let names = run.status().await.workers;
    let (workers, others): (Vec<_>, Vec<_>) = cluster.nodes().into_iter().partition(|&it| names.contains(&name(it)));
    (stream, workers, cluster.world.chance.pick(&others[3..]))
}

fn stop(cluster: &Cluster, node: NodeId, is_silent: bool) {
    if is_silent { cluster.cut_power(cluster.machine(node)) } else { cluster.kill(node) }
}

/// Looks at the records themselves, as a false reason may stand only for a moment.
async fn expect_no_outage(cluster: &Cluster, how_long: Duration) {
    let (world, until) = (&cluster.world, cluster.world.now() + how_long);
    let names_outage = |record: &RunRecord| record.reason.as_ref().is_some_and(|it| it.starts_with("too few workers"));
    while world.now() < until {
        let entries = Vec::from_iter(world.catalog.lock().entries.values().cloned());
        let runs = entries.iter().filter(|entry| entry.key.starts_with("runs/"));
        if let Some(record) = runs.filter_map(|entry| serde_json::from_slice(&entry.value).ok()).find(names_outage) {
            return world.violate(pauses::RULE, format!("two machines reach each other: {:?}", record.status()));
        }
        sleep(10 * LOOK_GAP).await;
    }
}
