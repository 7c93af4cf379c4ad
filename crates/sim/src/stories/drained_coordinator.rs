//! Only a run's coordinator has shown its end to a client. Then that worker is drained and taken away, and the catalog
//! goes out of reach. The other workers may refuse to say how the run stands, but none may show less.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::start_machines;
use crate::{
    clients::drain,
    cluster::{Cluster, Role},
    data,
    run::Run,
    scenario::in_time,
    workflows,
    world::{CATALOG, Moment},
};

const GAP: Duration = Duration::from_millis(200);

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
