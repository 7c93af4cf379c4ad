//! Machines die and are restarted for as long as a run lasts, from its first moment on. It must end all the same, and pay only
//! for what each fault has destroyed.

use std::{sync::Arc, time::Duration};

use baton_node::Replanning;
use futures::future::join;
use tokio::time::{sleep, timeout};

use super::{
    brief_runs::record,
    standbys::{metrics, stop},
    start_machines,
};
use crate::{
    cluster::{Cluster, name},
    data,
    run::Run,
    scenario::in_time,
    workflows,
    world::{Moment, NodeId},
};

const PROGRESS: &str = "a run ends amid faults that leave it time for one recovery and one version";
const MACHINES: usize = 5;
/// So that a load outlasts a notice.
const SLOWEST_JOB_MS: u64 = 300;
/// A recovery and the versions in flight take less than this.
const CALM: Duration = Duration::from_secs(60);
/// Each workflow with the values of the columns that it reads, of 150 events and 40 accounts.
const WORKFLOWS: [(&str, u64); 2] = [("thresholds", 4 * 150 + 2 * 40), ("spreads", 2 * 150 + 2 * 40)];

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    let (workflow, all_values) = chance.pick(&WORKFLOWS);
    let run = begin(&cluster, workflow).await;
    let faults = async {
        let _ = timeout(Duration::from_secs(4), world.await_moment(Moment::Claimed, 0)).await;
        let mut is_cut_anew = false;
        while record(&cluster, "run").is_none_or(|it| !it.phase.has_ended()) {
            world.dawdle(chance.any_scale(3000)).await;
            let (node, before) = (chance.pick(&cluster.nodes()), saved_version(&cluster));
            world.count(if before == 0 { "faults before the first save" } else { "faults in the loop" });
            if chance.one_in(2) {
                stop(&cluster, node).await;
            } else {
                cluster.kill(node);
            }
            world.dawdle(chance.any_scale(3000)).await;
            cluster.start(node);
            if timeout(CALM, until_saved_after(&cluster, before)).await.is_err() {
                world.violate(PROGRESS, format!("nothing after version {before}: {:?}", record(&cluster, "run")));
            }
            let read: u64 = scanned(&cluster, None).await.iter().map(|[source, ..]| source).sum();
            // A run that has too few of its workers left cuts its input anew, and so finds no split.
            is_cut_anew |= record(&cluster, "run").is_some_and(|it| it.layout.homes.len() != MACHINES);
            if !is_cut_anew {
                world.count(format!(
                    "faults after which the living had read {} twice",
                    if read > all_values { "some" } else { "nothing" }
                ));
            }
        }
    };
    in_time(&cluster, "the run amid faults", join(run.follow(), faults)).await;
}

/// The second of two deaths finds every shard with a second holder.
pub async fn of_shards(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    cluster.tuning.lock().strategy = "shuffle".parse().expect("it is a strategy");
    // With one shard each, three workers would cut the rows anew, and so four make no copies.
    cluster.tuning.lock().rows_per_spreading_shard = 1;
    let run = begin(&cluster, "spreads").await;
    let death = async {
        until_saved_after(&cluster, 0).await;
        let first = chance.pick(&cluster.nodes());
        cluster.kill(first);
        until_saved_after(&cluster, saved_version(&cluster)).await;
        cluster.start(first);
        sleep(Duration::from_secs(10)).await;
        let Some(record) = record(&cluster, "run").filter(|it| !it.phase.has_ended()) else { return };
        let working = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| record.workers.contains(&name(node))));
        let second = chance.pick(&working);
        let before = scanned(&cluster, Some(second)).await;
        cluster.kill(second);
        until_saved_after(&cluster, saved_version(&cluster)).await;
        let is_thrifty = scanned(&cluster, Some(second)).await == before;
        world.count(if is_thrifty { "deaths after which no one scanned" } else { "deaths after which some scanned" });
        cluster.start(second);
    };
    in_time(&cluster, "the run and the deaths", join(run.follow(), death)).await;
}

async fn begin(cluster: &Arc<Cluster>, workflow: &str) -> Arc<Run> {
    *cluster.least_memory_bytes.lock() = 1 << 30;
    // The taker of many splits would read them too, from the other end.
    cluster.tuning.lock().handed_bytes = u64::MAX;
    // Another plan has other tables.
    cluster.tuning.lock().replanning = Replanning::Never;
    start_machines(cluster, MACHINES).await;
    cluster.world.wires.lock().slow_processors.extend((0..MACHINES).map(|machine| (machine, SLOWEST_JOB_MS)));
    let run = Run::new(cluster, "run".into(), workflows::named(workflow), data::complete(), Some(MACHINES));
    in_time(cluster, "the submission", run.submit()).await;
    run
}

fn saved_version(cluster: &Cluster) -> u64 {
    record(cluster, "run").map_or(0, |record| record.saved_version())
}

async fn until_saved_after(cluster: &Cluster, version: u64) {
    while record(cluster, "run").is_none_or(|it| it.saved_version() <= version && !it.phase.has_ended()) {
        sleep(Duration::from_millis(20)).await;
    }
}

/// What each process that is up has scanned, `apart` from one: the values from the source, the disk and memory.
async fn scanned(cluster: &Cluster, apart: Option<NodeId>) -> Vec<[u64; 3]> {
    let mut all = Vec::new();
    for node in cluster.nodes().into_iter().filter(|&node| Some(node) != apart) {
        let scanned = metrics(cluster, node).await.map(|it| it.cache.scanned);
        all.extend(scanned.map(|it| [it.source.values, it.disk.values, it.memory.values]));
    }
    all
}
