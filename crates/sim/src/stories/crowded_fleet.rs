//! Several runs at once would each like the whole fleet. The later ones get half, and one of those loses a machine.

use std::{sync::Arc, time::Duration};

use baton_protocol::record::RunRecord;
use futures::{
    FutureExt,
    future::{join, join_all},
};
use tokio::time::sleep;

use super::brief_runs::record;
use crate::{
    cluster::{Cluster, name},
    data,
    run::Run,
    scenario::in_time,
    workflows,
};

const RULE: &str = "a run that a crowded fleet has narrowed stays so";
const WORKERS: usize = 32;
const WORKERS_EACH: usize = 4;
const RUNS: usize = 3;

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    *cluster.least_memory_bytes.lock() = 1 << 30;
    {
        let tuning = &mut *cluster.tuning.lock();
        (tuning.rows_per_worker, tuning.admission) = (1, Default::default());
    }
    let nodes = Vec::from_iter((0..WORKERS).map(|node| cluster.add(node / WORKERS_EACH)));
    join_all(nodes.iter().map(|&node| cluster.request(node, |worker| async move { worker.ready().await }.boxed())))
        .await;
    sleep(Duration::from_secs(10)).await;

    let ids = Vec::from_iter((0..RUNS).map(|number| format!("run-{number}")));
    let records = || ids.iter().filter_map(|id| record(&cluster, id));
    let play = async |id: &String| {
        let run = Run::new(&cluster, id.clone(), workflows::named("thresholds"), data::complete(), None);
        run.submit().await;
        run.follow().await;
    };
    let strike = async {
        while records().filter(|record| record.epoch > 0).count() < RUNS {
            sleep(Duration::from_millis(1)).await;
        }
        let narrowed = records().find(|record| record.narrowed_to.is_some());
        let victim = narrowed.and_then(|it| nodes.iter().copied().find(|&node| name(node) == it.workers[0]));
        victim.into_iter().flat_map(|it| cluster.nodes_on(cluster.machine(it))).for_each(|node| cluster.kill(node));
    };
    in_time(&cluster, "runs in a crowd", join(strike, join_all(ids.iter().map(play)))).await;

    for RunRecord { run, narrowed_to, workers, epoch, .. } in records().filter(|it| it.narrowed_to.is_some()) {
        if narrowed_to != Some(WORKERS / 2) || workers.len() > WORKERS / 2 {
            cluster.world.violate(RULE, format!("{} was given {narrowed_to:?}, and has {workers:?}", run.id));
        } else if epoch > 1 {
            cluster.world.count("narrowed runs that outlived a machine");
        }
    }
}
