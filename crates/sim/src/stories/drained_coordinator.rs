//! Only a run's coordinator has shown its end to a client. Then that worker is drained and taken away, and the catalog
//! goes out of reach. The other workers may refuse to say how the run stands, but none may show less.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::{brief_runs::record, start_machines};
use crate::{
    clients::drain,
    cluster::{Cluster, Role, name},
    data,
    run::Run,
    scenario::in_time,
    workflows,
    world::{CATALOG, Moment},
};

const GAP: Duration = Duration::from_millis(200);
const GLANCE_GAP: Duration = Duration::from_millis(10);

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 5).await;
    // By then every worker has read all the records once, and so may answer without the catalog.
    sleep(Duration::from_secs(5)).await;
    let run = Run::new(&cluster, "run".into(), workflows::named("thresholds"), data::complete(), None);
    let committed = timeout(Duration::from_secs(60), world.await_moment(Moment::Committed, 0));
    let (committed, ()) = futures::future::join(committed, run.submit()).await;
    let coordinator = committed.ok().flatten().expect("a run commits");
    in_time(&cluster, "the run and the drain", async {
        while !run.status_at(coordinator).await.is_some_and(|status| status.phase.has_ended()) {
            sleep(GAP).await;
        }
        drain(&cluster, coordinator);
        while cluster.role(coordinator) != Role::Gone {
            sleep(GAP).await;
        }
    })
    .await;

    sleep(Duration::from_secs(3)).await;
    world.wires.lock().cuts.extend(cluster.machines().into_iter().flat_map(|it| [(it, CATALOG), (CATALOG, it)]));
    for node in cluster.nodes() {
        run.status_at(node).await;
    }
    world.count("runs that were asked for without their coordinator and the catalog");

    world.wires.lock().cuts.clear();
    world.mended();
    in_time(&cluster, "the output", run.follow()).await;
}

/// The run goes on. The periodic search for runs without a coordinator takes over a second, so the drained one names another.
pub async fn amid_its_run(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 5).await;
    let stream = data::Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(5));
    let committed = timeout(Duration::from_secs(60), world.await_moment(Moment::Committed, 0));
    let (committed, ()) = futures::future::join(committed, run.submit()).await;
    let drained = committed.ok().flatten().expect("a run commits");
    drain(&cluster, drained);
    let mut vacancy = Duration::ZERO;
    in_time(&cluster, "another coordinator", async {
        loop {
            match record(&cluster, "run").and_then(|record| record.coordinator) {
                Some(coordinator) if coordinator.name != name(drained) => return,
                Some(_) => {}
                None => vacancy += GLANCE_GAP,
            }
            sleep(GLANCE_GAP).await;
        }
    })
    .await;
    if vacancy < Duration::from_millis(900) {
        world.count("runs that a drained coordinator handed over");
    }
}
