//! A slow worker forks a run that goes on saving, so the checkpoint that it has first seen is removed before it reads that.

use std::{sync::Arc, time::Duration};

use baton_protocol::{experiments::Fork, orders::Quote, view::Refusal};
use futures::FutureExt;
use tokio::time::sleep;

use super::start_machines;
use crate::{cluster::Cluster, data, run::Run, scenario::in_time, workflows};

const RULE: &str = "a run can be forked while it goes on";

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    world.wires.lock().slow_processors.extend((0..3).map(|machine| (machine, 100)));
    let run = Run::new(&cluster, "run".into(), workflows::named("thresholds"), data::complete(), Some(3));
    in_time(&cluster, "the first version", async {
        run.submit().await;
        while run.status().await.saved_version == 0 {
            sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    let asked = cluster.add(3);
    cluster.request(asked, |worker| async move { worker.ready().await }.boxed()).await;
    world.wires.lock().slow_processors.insert(3, 5000);
    let fork = Fork { id: "fork".into(), version: 1, owner: "ann".into(), ..Fork::default() };
    let (before, quote) = (run.status().await.saved_version, Quote::default());
    let answer = cluster.request(asked, |worker| async move { worker.fork(("run", None), fork, quote).await }.boxed());
    match answer.await {
        Some(Ok(_)) if run.status().await.saved_version > before => world.count("forks of a run that saved meanwhile"),
        Some(Err(Refusal::Unavailable(cause))) => world.violate(RULE, cause),
        _ => {}
    }
}
