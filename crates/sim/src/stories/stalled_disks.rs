//! Workers live on with disks that answer no call, or answer each very late.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::{Control, Phase};
use baton_store::parse_path;
use tokio::time::{sleep, timeout};

use super::{finish_stream, start_machines, stream_up_to};
use crate::{
    checks::{RUNS_END, pauses},
    cluster::{Cluster, name},
    data::{self, DAYS},
    run::Run,
    scenario::{in_time, settle},
    workflows,
    world::{DriveHealth, Moment, NodeId},
};

const SAVED: u64 = 3;
const TIME_TO_NOTICE: Duration = Duration::from_secs(10);
/// Enough for a deadline, and for a new epoch to save a version.
const TIME_TO_GO_ON: Duration = Duration::from_secs(30);
const LOOK_GAP: Duration = Duration::from_millis(200);

/// A new epoch does without the disk, its worker is left out, and it comes back by itself.
pub async fn one(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 4, 5])).await;
    let (stream, run) = stream_up_to(&cluster, seed, SAVED).await;
    let stalled = chance.pick(&cluster.nodes());
    set(&cluster, &[stalled], DriveHealth::Stalled);
    sleep(chance.millis(0..=8000)).await;
    run.control(Control::Pause).await;
    run.control(Control::Resume).await;
    stream.deliver(SAVED + 1).expect("/tmp can be written");
    if timeout(TIME_TO_GO_ON, until_saved(&run, SAVED + 1)).await.is_err() {
        return world.violate(RUNS_END, format!("nothing is saved beside a stalled disk: {:?}", run.last_status()));
    }

    finish_stream(&cluster, &stream, &run, SAVED + 2).await;
    sleep(TIME_TO_NOTICE).await;
    if is_used(&cluster, "without", stalled).await {
        return world.violate(RUNS_END, format!("w{stalled} is given work though its disk has stalled"));
    }
    set(&cluster, &[stalled], DriveHealth::Sound);
    sleep(TIME_TO_NOTICE).await;
    if !is_used(&cluster, "with", stalled).await {
        return world.violate(RUNS_END, format!("w{stalled} is left out though its disk is back"));
    }
    settle(&cluster).await;
    world.count("runs that did without a stalled disk");
}

/// The run says why it cannot save, in a time that does not grow with the fleet, and goes on by itself.
pub async fn all_but_one(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[2, 3, 5, 40])).await;
    let (stream, run) = stream_up_to(&cluster, seed, SAVED).await;
    let mut stalled = cluster.nodes();
    let sound = stalled.remove(chance.below(stalled.len()));
    set(&cluster, &stalled, DriveHealth::Stalled);
    // It may have nothing to save.
    let last = SAVED + chance.within(0..=1);
    (SAVED + 1..=last).for_each(|day| stream.deliver(day).expect("/tmp can be written"));
    sleep(TIME_TO_NOTICE).await;
    let status = run.status_at(sound).await;
    let blames_a_disk = |reason: &str| reason.contains("disk does not answer");
    if !status.as_ref().is_some_and(|it| it.phase == Phase::Paused && it.reason.as_deref().is_some_and(blames_a_disk)) {
        return world.violate(pauses::RULE, format!("with one disk that answers, the status is {status:?}"));
    }
    set(&cluster, &stalled, DriveHealth::Sound);
    finish_stream(&cluster, &stream, &run, last + 1).await;
    world.count("runs that blamed stalled disks");
}

/// They stall after a version is committed, and before its record is on two of them. No worker is lacking.
pub async fn at_a_commit(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[2, 3, 5])).await;
    // The last commit also ends the run, which then has no coordinator to give a reason.
    let saved = chance.pick(&[SAVED, DAYS - 1]);
    let (stream, run) = stream_up_to(&cluster, seed, saved).await;
    stream.deliver(saved + 1).expect("/tmp can be written");
    let committed = timeout(TIME_TO_GO_ON, world.await_moment(Moment::Committed, 0)).await;
    let sound = committed.ok().flatten().expect("a run with a new batch commits");
    let stalled = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| node != sound));
    set(&cluster, &stalled, DriveHealth::Stalled);
    for _ in 0..20 {
        let Some(status) = run.status_at(sound).await.filter(|status| status.saved_version == saved) else { continue };
        if !status.reason.as_ref().is_some_and(|reason| reason.starts_with("a checkpoint needs 2 machines")) {
            return world.violate(pauses::RULE, format!("every worker answers, and the status is {status:?}"));
        }
        world.count("looks at a version whose record waits for stalled disks");
        sleep(LOOK_GAP).await;
    }
    set(&cluster, &stalled, DriveHealth::Sound);
    finish_stream(&cluster, &stream, &run, saved + 2).await;
}

/// Every holder of a finished run's files dies. A stalled disk elsewhere must not keep it from being computed again.
pub async fn bystander(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 12).await;
    let run = finished(&cluster, "run", 2).await;
    settle(&cluster).await;
    let holds = |node: &NodeId| world.drives.lock()[*node].files().keys().any(|path| parse_path(path).is_some());
    let (holders, others): (Vec<_>, Vec<_>) = cluster.nodes().into_iter().partition(holds);
    if others.len() >= 3 {
        set(&cluster, &others[..1], DriveHealth::Stalled);
        holders.iter().for_each(|&node| cluster.kill(node));
        in_time(&cluster, "the output, computed again", run.follow()).await;
        world.count("runs that were computed again beside a stalled disk");
    }
}

/// Every disk takes longer than the deadline at first allows. The run is slow, and loses no epoch.
pub async fn only_slow(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    let (stream, run) = stream_up_to(&cluster, seed, DAYS - 1).await;
    let epoch = run.status().await.epoch;
    set(&cluster, &cluster.nodes(), DriveHealth::Slow(world.chance.within(4000..=9000)));
    stream.deliver(DAYS).expect("/tmp can be written");
    in_time(&cluster, "a version to be saved on slow disks", until_saved(&run, DAYS)).await;
    set(&cluster, &cluster.nodes(), DriveHealth::Sound);
    in_time(&cluster, "the output", run.follow()).await;
    if run.status().await.epoch == epoch {
        world.count("runs that outlasted slow disks in one epoch");
    }
}

pub fn set(cluster: &Cluster, nodes: &[NodeId], health: DriveHealth) {
    nodes.iter().for_each(|&node| cluster.world.drives.lock()[node].health = health);
}

async fn until_saved(run: &Run, version: u64) {
    while run.status().await.saved_version < version {
        sleep(LOOK_GAP).await;
    }
}

async fn finished(cluster: &Arc<Cluster>, id: &str, workers: usize) -> Arc<Run> {
    let run = Run::new(cluster, id.into(), workflows::named("settles"), data::complete(), Some(workers));
    in_time(cluster, "a short run", async {
        run.submit().await;
        run.follow().await;
    })
    .await;
    run
}

/// Whether a new run that wants every worker gets this one.
async fn is_used(cluster: &Arc<Cluster>, id: &str, node: NodeId) -> bool {
    finished(cluster, id, cluster.nodes().len()).await.status().await.workers.contains(&name(node))
}
