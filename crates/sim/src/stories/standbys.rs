//! Machines are restarted one after another while a run goes on, so that one standby follows another.

use std::{sync::Arc, time::Duration};

use baton_frontend::WorkerMetrics;
use futures::{FutureExt, future::join};
use tokio::time::{sleep, timeout};

use super::{brief_runs::record, start_machines};
use crate::{
    checks::RUNS_END,
    cluster::{Cluster, name},
    data,
    faults::{Fault, Saboteur},
    run::Run,
    scenario::in_time,
    workflows,
    world::{Moment, NodeId},
};

const RULE: &str = "the loop waits for rows only when they were lost without notice";
const GLANCE_GAP: Duration = Duration::from_millis(5);
/// No worker waits longer for a run that has saved in its epoch.
const USUAL_STAY: Duration = Duration::from_secs(25);
/// So that a run outlasts several restarts.
const SLOWEST_JOB_MS: u64 = 300;

/// Nothing else goes wrong. Each worker stays until the run has moved on, and mostly nothing is read again.
pub async fn rolling_restart(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    *cluster.least_memory_bytes.lock() = 1 << 30;
    let run = begin(&cluster, 5).await;
    let restarts = async {
        for node in cluster.nodes() {
            let read_by_others = async || {
                let mut values = 0;
                for other in cluster.nodes().into_iter().filter(|&other| other != node) {
                    values += metrics(&cluster, other).await.map_or(0, |it| it.cache.scanned.source.columns);
                }
                values
            };
            // A stop that was outlasted has cost an epoch, which must not hide the next loss.
            while record(&cluster, "run").is_some_and(|it| it.retry_status.cause.is_some() && !it.phase.has_ended()) {
                sleep(GLANCE_GAP).await;
            }
            let (read_before, began) = (read_by_others().await, world.now());
            stop(&cluster, node).await;
            let record = record(&cluster, "run").expect("it has been submitted");
            if record.phase.has_ended() {
                return;
            } else if world.now() - began >= USUAL_STAY {
                world.count("stops that the versions under way outlasted");
            } else if record.workers.contains(&name(node)) {
                return world.violate(RULE, format!("w{node} has stopped before epoch {} had moved on", record.epoch));
            } else if record.retry_status.cause.is_some() {
                return world.violate(RULE, format!("w{node} has stopped in time, and an epoch was lost: {record:?}"));
            } else if read_by_others().await == read_before {
                world.count("stops after which nothing was read again");
            }
            cluster.start(node);
            world.dawdle(world.chance.any_scale(3000)).await;
        }
    };
    in_time(&cluster, "the run and the restarts", join(run.follow(), restarts)).await;
}

/// Before a standby is ready, during the switch or just after it, some machine fails. A frozen coordinator is deposed, and wakes
/// to go on with its standby.
pub async fn stricken(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    *cluster.least_memory_bytes.lock() = chance.pick(&[0, 1 << 30, 1 << 30, 1 << 30]);
    let run = begin(&cluster, chance.pick(&[4, 5, 8])).await;
    let mut saboteur = Saboteur::new(cluster.clone());
    let faults = async {
        for _ in 0..3 {
            let leaver = chance.pick(&cluster.nodes());
            let blow = async {
                let Ok(coordinator) = timeout(Duration::from_secs(5), until_standby(&cluster)).await else { return };
                let moment = chance.pick(&["during a standby", "during a standby", "at a switch", "after a switch"]);
                if moment != "during a standby" {
                    let _ = timeout(Duration::from_secs(20), world.await_moment(Moment::Claimed, 0)).await;
                }
                world.dawdle(if moment == "after a switch" { 1000 } else { chance.any_scale(300) }).await;
                let victim = chance.pick(&[leaver, coordinator, chance.pick(&cluster.nodes())]);
                let fault = chance.pick(&[Fault::Crash, Fault::PowerCut, Fault::Pause, Fault::Isolation]);
                let remedy = saboteur.strike(fault, victim);
                sleep(chance.millis(0..=8000)).await;
                world.count(format!("faults {moment}"));
                let successor = record(&cluster, "run").and_then(|record| record.coordinator);
                if (moment, victim, fault) == ("during a standby", coordinator, Fault::Pause)
                    && successor.is_some_and(|it| it.name != name(coordinator))
                {
                    world.count("coordinators that woke deposed amid a standby");
                }
                remedy(&cluster);
            };
            join(stop(&cluster, leaver), blow).await;
            cluster.start(leaver);
            world.dawdle(chance.any_scale(5000)).await;
        }
    };
    in_time(&cluster, "the run and the faults", join(run.follow(), faults)).await;
    sleep(Duration::from_secs(20)).await;
    for node in cluster.nodes() {
        if metrics(&cluster, node).await.is_some_and(|it| it.standbys > 0) {
            world.violate(RUNS_END, format!("w{node} is in a standby of a run that has ended"));
        }
    }
}

/// Returns when a run on so many machines has saved a version.
async fn begin(cluster: &Arc<Cluster>, machines: usize) -> Arc<Run> {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    if chance.one_in(2) {
        cluster.tuning.lock().rows_per_spreading_shard = 1;
    }
    start_machines(cluster, machines).await;
    world.wires.lock().slow_processors.extend((0..machines).map(|machine| (machine, SLOWEST_JOB_MS)));
    let workflow = workflows::named(chance.pick(&["thresholds", "spreads"]));
    let run = Run::new(cluster, "run".into(), workflow, data::complete(), Some(machines));
    in_time(cluster, "the first version", async {
        run.submit().await;
        while run.status().await.saved_version == 0 {
            sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    run
}

/// As by SIGTERM.
pub(super) async fn stop(cluster: &Cluster, node: NodeId) {
    tracing::info!("w{node} is told to stop");
    _ = cluster.request(node, |worker| async move { worker.prepare_to_stop().await }.boxed()).await;
    cluster.kill(node);
}

/// Gives the coordinator, once that has a standby.
async fn until_standby(cluster: &Cluster) -> NodeId {
    loop {
        let coordinator = record(cluster, "run").and_then(|record| record.coordinator).map(|it| it.name);
        if let Some(node) = cluster.nodes().into_iter().find(|&node| Some(name(node)) == coordinator)
            && metrics(cluster, node).await.is_some_and(|it| it.standbys > 0)
        {
            return node;
        }
        sleep(GLANCE_GAP).await;
    }
}

pub(super) async fn metrics(cluster: &Cluster, node: NodeId) -> Option<WorkerMetrics> {
    cluster.request(node, |worker| async move { worker.metrics() }.boxed()).await
}
