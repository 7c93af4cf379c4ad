//! Workers copy each other's rows from the first version on, and the quick run some of the slow's.

use std::{sync::Arc, time::Duration};

use baton_frontend::WorkerMetrics;
use baton_node::{Replanning, Sharing};
use futures::{FutureExt, future::join};
use tokio::time::{sleep, timeout};

use super::{brief_runs::record, start_machines};
use crate::{
    cluster::Cluster,
    data,
    faults::{Fault, Saboteur},
    run::Run,
    scenario::{in_time, stormy_story},
    workflows,
};

const RULE: &str = "each piece runs once in each version";
const GLANCE_GAP: Duration = Duration::from_millis(20);
const SLOWEST_JOB_MS: u64 = 100;

/// Nothing goes wrong in the first run, so only a piece that has run twice or never could end its epoch. In the others,
/// machines fail while rows are borrowed.
pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    share_always(&cluster);
    {
        let tuning = &mut *cluster.tuning.lock();
        (tuning.replanning, tuning.pace_time) = (Replanning::Never, Duration::from_secs(1 << 20));
    }
    let machines = chance.pick(&[3, 4, 5, 8]);
    start_machines(&cluster, machines).await;
    world.wires.lock().slow_processors.extend((0..machines).step_by(3).map(|machine| (machine, SLOWEST_JOB_MS)));
    let run =
        |id: &str| Run::new(&cluster, id.into(), workflows::named("settles"), data::in_many_files(), Some(machines));

    let calm = run("calm");
    in_time(&cluster, "a run without faults", async {
        calm.submit().await;
        join(calm.follow(), stays_in_its_first_epoch(&cluster)).await
    })
    .await;

    let mut saboteur = Saboteur::new(cluster.clone());
    for number in 0..3 {
        let (stricken, before) = (run(&format!("stricken-{number}")), borrowed_rows(&cluster).await);
        let fault = async {
            let borrowing = async {
                while borrowed_rows(&cluster).await <= before {
                    sleep(GLANCE_GAP).await;
                }
            };
            if timeout(Duration::from_secs(20), borrowing).await.is_ok() {
                world.dawdle(chance.any_scale(SLOWEST_JOB_MS)).await;
                let kinds = [Fault::Crash, Fault::Pause, Fault::Isolation, Fault::BrokenPath, Fault::ConnectionsReset];
                let remedy = saboteur.strike(chance.pick(&kinds), chance.pick(&cluster.nodes()));
                world.count("faults just after rows were borrowed");
                sleep(chance.millis(0..=8000)).await;
                remedy(&cluster);
            }
        };
        in_time(&cluster, "a run and a fault", async {
            stricken.submit().await;
            join(stricken.follow(), fault).await
        })
        .await;
    }
}

/// The usual random history.
pub async fn in_a_storm(cluster: Arc<Cluster>, seed: u64) {
    share_always(&cluster);
    let (watched, world) = (cluster.clone(), &cluster.world);
    world.wires.lock().slow_processors.insert(0, 4 * world.pace.compute);
    let watch = async {
        while total(&watched, |it| it.cache.copied_bytes).await == 0 {
            sleep(Duration::from_secs(2)).await;
        }
        world.count("storms in which rows were copied");
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = stormy_story(cluster.clone(), seed, false) => {}
        () = watch => {}
    }
}

/// Each split is a piece, and none is spilled. The cheapest plan would give all of these few rows to the coordinator.
fn share_always(cluster: &Cluster) {
    *cluster.least_memory_bytes.lock() = 1 << 30;
    let tuning = &mut *cluster.tuning.lock();
    (tuning.sharing, tuning.strategy) = (Sharing::Always, "machines".parse().expect("it is a strategy"));
    (tuning.min_split_bytes, tuning.rows_per_worker) = (16, 40);
}

async fn stays_in_its_first_epoch(cluster: &Cluster) {
    loop {
        match record(cluster, "calm") {
            Some(record) if record.epoch > 1 => {
                return cluster
                    .world
                    .violate(RULE, format!("an epoch has ended after version {}", record.saved_version()));
            }
            Some(record) if record.phase.has_ended() => return,
            _ => sleep(GLANCE_GAP).await,
        }
    }
}

async fn borrowed_rows(cluster: &Cluster) -> u64 {
    total(cluster, |it| it.cache.borrowed_rows).await
}

/// Of the workers that answer.
async fn total(cluster: &Cluster, figure: fn(&WorkerMetrics) -> u64) -> u64 {
    let mut sum = 0;
    for node in cluster.nodes() {
        let metrics =
            timeout(GLANCE_GAP, cluster.request(node, |worker| async move { worker.metrics() }.boxed())).await;
        sum += metrics.ok().flatten().map_or(0, |metrics| figure(&metrics));
    }
    sum
}
