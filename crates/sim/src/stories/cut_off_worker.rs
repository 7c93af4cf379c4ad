//! A worker reaches the catalog but no other machine, or the other way round. What it alone sees must not trouble the runs.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::{absent_replicas::has_head, check_wait_for_cut_off, epochs_begun, finish_stream, start_machines};
use crate::{
    checks::{pauses, queue},
    clients::ask,
    cluster::Cluster,
    data::Arriving,
    faults::start_one_by_one,
    run::Run,
    scenario::in_time,
    workflows,
    world::{CATALOG, MachineId},
};

const SAVED: u64 = 4;
const LOOK_GAP: Duration = Duration::from_millis(200);
const TIME_TO_NOTICE: Duration = Duration::from_secs(10);
const LONG: Duration = Duration::from_secs(60);

/// Each copy of a checkpoint is on such a worker, and an old batch has changed. The others must not replay it again and again.
pub async fn with_a_copy(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 6).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    (2..=SAVED).for_each(|day| stream.deliver(day).expect("/tmp can be written"));
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(100));
    in_time(&cluster, "the first versions", async {
        run.submit().await;
        while run.status().await.saved_version < SAVED {
            sleep(LOOK_GAP).await;
        }
    })
    .await;
    // The spare copy is made in the background.
    sleep(Duration::from_secs(2)).await;

    stream.remove(2).expect("/tmp can be written");
    stream.deliver_as(12, 2).expect("/tmp can be written");
    for node in cluster.nodes().into_iter().filter(|&node| has_head(&cluster, node)) {
        cut(&cluster, cluster.machine(node), &cluster.machines());
    }
    sleep(LONG).await;
    let epoch = run.status().await.epoch;
    sleep(LONG).await;
    let status = run.status().await;
    if Some(epochs_begun(&cluster)) != epoch {
        world.violate(queue::RULE, format!("it has been tried again in vain since epoch {epoch:?}: {status:?}"));
    }
    if status.coordinator.is_none() {
        world.count("runs that rested while their copies were cut off");
    }
    world.wires.lock().cuts.clear();
    world.mended();
    finish_stream(&cluster, &stream, &run, SAVED + 1).await;
}

/// Runs wait in the queue of three sound machines. None may say that there is only one.
pub async fn beside_a_queue(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    *cluster.has_little_memory.lock() = true;
    start_machines(&cluster, 4).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let mut runs = Vec::new();
    for number in 0..12 {
        let run = Run::new(&cluster, format!("run-{number}"), workflows::named("history"), stream.root(), None);
        in_time(&cluster, "a submission", run.submit()).await;
        runs.push(run);
    }
    cut(&cluster, chance.pick(&cluster.machines()), &cluster.machines());
    for run in runs.iter().cycle().take(300) {
        let status = run.status().await;
        if status.epoch == Some(0) {
            world.count("looks at a queued run beside a worker that is cut off");
            if status.reason.as_ref().is_some_and(|reason| reason.starts_with("too few workers")) {
                world.violate(queue::RULE, format!("it names an outage, though three machines are sound: {status:?}"));
            }
        }
        sleep(LOOK_GAP).await;
    }
}

/// The others have answered its roll calls, if it was cut off at all, and then they die. That is an outage after all.
pub async fn until_the_others_die(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 4, 6])).await;
    let _run = super::stream_up_to(&cluster, seed, 2).await;
    let mut others = cluster.nodes();
    let last = others.remove(chance.below(others.len()));
    if chance.one_in(2) {
        cut(&cluster, cluster.machine(last), &cluster.machines());
    }
    sleep(chance.millis(0..=15_000)).await;
    let is_silent = chance.one_in(2);
    for node in others {
        if is_silent { cluster.cut_power(cluster.machine(node)) } else { cluster.kill(node) }
    }
    sleep(TIME_TO_NOTICE).await;
    let answer = ask(&cluster, last, async |worker| worker.status("run").await).await;
    world.report(pauses::check_stalled(answer.as_ref(), true));
    world.count("outages that were named after a roll call");
}

/// After a power cut one machine reaches the others, but not the catalog. The recovery waits until it does.
pub async fn from_the_catalog(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 3).await;
    let (_stream, run) = super::stream_up_to(&cluster, seed, 2).await;
    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    world.catalog.lock().restart();
    let cut_off = chance.pick(&cluster.nodes());
    cut(&cluster, cluster.machine(cut_off), &[CATALOG]);
    start_one_by_one(&cluster);
    check_wait_for_cut_off(&cluster, cut_off).await;
    world.wires.lock().cuts.clear();
    world.mended();
    if timeout(2 * LONG, run.status()).await.is_err() {
        world.violate(queue::RULE, "the recovery waits for a witness that answers".to_string());
    }
    world.count("recoveries with a witness that lacks the catalog");
}

pub(super) fn cut(cluster: &Cluster, machine: MachineId, from: &[MachineId]) {
    let others = from.iter().copied().filter(|&other| other != machine);
    cluster.world.wires.lock().cuts.extend(others.flat_map(|other| [(machine, other), (other, machine)]));
}
