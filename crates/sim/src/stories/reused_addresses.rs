//! A machine is replaced twice, each time under a new name at the old address. Then the other two are renewed. The one
//! disk must not count under each of its names, and no run may be given one process as two workers.

use std::{sync::Arc, time::Duration};

use baton_frontend::Worker;
use tokio::time::sleep;

use super::{finish_runs, start_machines};
use crate::{
    clients::{drain, insist},
    cluster::{Cluster, name},
    data,
    run::Run,
    scenario::{in_time, settle},
    workflows,
};

const REPAIR_TIME: Duration = Duration::from_secs(10);

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    finish_runs(&cluster, 6).await;

    let mut unlucky = 0;
    for _ in 0..2 {
        let old = unlucky;
        unlucky = cluster.replace(old);
        sleep(REPAIR_TIME).await;
        if insist(&cluster, move |worker: Worker| async move { worker.forget(&name(old)).await }).await.is_ok() {
            world.count("names that were forgotten though their address answers");
        }
    }
    for old in [1, 2] {
        cluster.add(cluster.new_machine());
        sleep(REPAIR_TIME).await;
        drain(&cluster, old);
        settle(&cluster).await;
    }

    let wide = Run::new(&cluster, "wide".into(), workflows::named("settles"), data::complete(), Some(100));
    in_time(&cluster, "a run on all workers", async {
        wide.submit().await;
        wide.follow().await;
    })
    .await;
}
