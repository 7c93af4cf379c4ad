//! A run's workers are cut off with a commit pending. The catalog is backed up, a user stops the run, the backup is
//! restored, and the cut heals. The commit then finds the record that it expects, and the order must hold all the same.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Control;
use tokio::time::sleep;

use super::start_machines;
use crate::{
    cluster::{Cluster, name},
    data::{Arriving, DAYS},
    run::Run,
    scenario::in_time,
    workflows,
    world::CATALOG,
};

const SAVED: u64 = 3;

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[4, 5, 7]) + usize::from(cluster.has_spares())).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let deliver = |day| stream.deliver(day).expect("/tmp can be written");
    (2..=SAVED).for_each(deliver);
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(2));
    let worker_group = in_time(&cluster, "the first versions", async {
        run.submit().await;
        while run.status().await.saved_version < SAVED {
            sleep(Duration::from_millis(200)).await;
        }
        run.status().await.workers
    });
    let worker_group = worker_group.await;

    let (near, far): (Vec<_>, Vec<_>) =
        cluster.nodes().into_iter().partition(|&node| worker_group.contains(&name(node)));
    let far = Vec::from_iter(far.into_iter().map(|node| cluster.machine(node)).chain([CATALOG]));
    for near in near.into_iter().map(|node| cluster.machine(node)) {
        world.wires.lock().cuts.extend(far.iter().flat_map(|&far| [(near, far), (far, near)]));
    }
    let backup = world.catalog.lock().entries.clone();
    deliver(SAVED + 1);
    let order = chance.pick(&[Some(Control::Pause), Some(Control::Cancel), None]);
    match order {
        Some(control) => in_time(&cluster, "the order", run.control(control)).await,
        None => in_time(&cluster, "the delete", run.delete()).await,
    }

    world.dawdle(chance.any_scale(10_000)).await;
    world.catalog.lock().go_back_to(backup);
    world.auditor.lock().catalog_went_back();
    // The catalog first, so that no witness tells the coordinator of the order.
    world.wires.lock().cuts.retain(|&(from, to)| from != CATALOG && to != CATALOG);
    world.mended();
    world.dawdle(chance.any_scale(10_000)).await;
    world.wires.lock().cuts.clear();
    world.mended();

    (SAVED + 2..=DAYS).for_each(deliver);
    for _ in 0..20 {
        match order {
            Some(_) => drop(in_time(&cluster, "a status", run.status()).await),
            None => in_time(&cluster, "a status", run.check_is_gone()).await,
        }
        sleep(Duration::from_millis(500)).await;
    }
    world.count("orders that outlived a restored backup");
    if order == Some(Control::Pause) {
        in_time(&cluster, "the resume", run.control(Control::Resume)).await;
        in_time(&cluster, "the output", run.follow()).await;
    }
}
