//! Workers die while runs load their inputs, and come back with caches that are whole, torn, rotten, old or full. The
//! same few workflows run again and again, so that they meet what the others have left. Every answer must be the same.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join};
use tokio::time::{sleep, timeout};

use super::start_machines;
use crate::{
    cluster::Cluster,
    data,
    faults::{Fault, Saboteur},
    run::Run,
    scenario::in_time,
    workflows,
    world::Moment,
};

const WORKFLOWS: [&str; 3] = ["thresholds", "spreads", "widens"];
const WHILE_LOADING: [Fault; 4] = [Fault::Crash, Fault::Crash, Fault::PowerCut, Fault::ConnectionsReset];
const BETWEEN_RUNS: [Fault; 7] = {
    use Fault::*;
    [Blackout, PowerCut, Crash, OldDisk, DamagedDisk, RottingDisk, FullDisk]
};

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    // A worker that is short of memory keeps little.
    *cluster.least_memory_bytes.lock() = chance.pick(&[0, 1 << 30, 1 << 30, 1 << 30]);
    start_machines(&cluster, chance.pick(&[3, 3, 4])).await;
    let mut saboteur = Saboteur::new(cluster.clone());
    for number in 0..4 {
        let workflow = workflows::named(chance.pick(&WORKFLOWS));
        let run = Run::new(&cluster, format!("run-{number}"), workflow, data::complete(), Some(100));
        let output = async {
            run.submit().await;
            run.follow().await;
        };
        let deaths = async {
            for _ in 0..chance.within(0..=2) {
                let _ = timeout(Duration::from_secs(4), world.await_moment(Moment::Claimed, 0)).await;
                let _ =
                    timeout(Duration::from_secs(4), world.await_moment(Moment::Step, chance.below(1500) as u64)).await;
                let remedy = saboteur.strike(chance.pick(&WHILE_LOADING), chance.pick(&cluster.nodes()));
                world.dawdle(chance.any_scale(3000)).await;
                remedy(&cluster);
            }
        };
        in_time(&cluster, "a run that loses workers", join(output, deaths)).await;
        count_what_was_kept(&cluster).await;

        // The cache is written while the workers are idle. Mostly it has time for that.
        sleep(chance.millis(0..=5000)).await;
        let (fault, victim) = (chance.pick(&BETWEEN_RUNS), chance.pick(&cluster.nodes()));
        let remedy = saboteur.strike(fault, victim);
        sleep(chance.millis(0..=2000)).await;
        remedy(&cluster);
        sleep(Duration::from_secs(10)).await;
    }
}

async fn count_what_was_kept(cluster: &Cluster) {
    for node in cluster.nodes() {
        let metrics = cluster.request(node, |worker| async move { worker.metrics().cache }.boxed()).await;
        let cache = metrics.unwrap_or_default();
        let figures = [
            ("read columns from memory", cache.scanned.memory.columns),
            ("read columns from disk", cache.scanned.disk.columns),
            ("restored tables from disk", cache.restored_bytes),
            ("found a damaged file in their cache", cache.damaged_files),
            ("resumed a shuffle", cache.resumed_rows),
        ];
        for (what, _) in figures.into_iter().filter(|(_, figure)| *figure > 0) {
            cluster.world.count(format!("workers that have {what}"));
        }
    }
}
