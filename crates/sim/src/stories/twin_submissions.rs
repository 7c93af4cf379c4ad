//! Two copies of one submission are under way. One is accepted, and the catalog goes back before the other has written.
//! That one then finds the id free, and must not take the first one's place.

use baton_protocol::orders::Quote;
use std::{sync::Arc, time::Duration};

use futures::future::join;
use tokio::time::sleep;

use super::start_machines;
use crate::{
    clients::ask,
    cluster::Cluster,
    data,
    run::Run,
    scenario::in_time,
    workflows,
    world::{Owner, World},
};

const NEW_ID: Quote = Quote { orders: Some(0), command: None };

pub async fn story(cluster: Arc<Cluster>, _seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 4, 6])).await;
    sleep(Duration::from_secs(3)).await;
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), data::complete(), None);
    let backup = world.catalog.lock().entries.clone();

    // The twin has found the id free, and has yet to write, when its process freezes.
    let (node, this, submit) = (chance.pick(&cluster.nodes()), cluster.clone(), run.submit.clone());
    world.spawn(Owner::Outside, async move {
        ask(&this, node, async |worker| worker.submit(submit, NEW_ID).await).await;
    });
    let has = |world: &World, prefix| world.catalog.lock().entries.keys().any(|key| key.starts_with(prefix));
    while !world.catalog.lock().has_told_its_size {
        sleep(Duration::from_millis(1)).await;
    }
    world.scheduler.freeze(cluster.process(node));
    if !has(world, "runs/") {
        world.count("twins that were about to write");
    }

    let other = cluster.nodes().into_iter().find(|&other| other != node).expect("there are several");
    let submit = run.submit.clone();
    let first = ask(&cluster, other, async |worker| worker.submit(submit, NEW_ID).await).await;
    world.catalog.lock().go_back_to(backup);
    world.auditor.lock().catalog_went_back();
    world.scheduler.thaw(cluster.process(node));
    if let Some(Ok(status)) = first {
        run.note_accepted(&status);
        in_time(&cluster, "the output", join(run.follow(), run.watch())).await;
    }
}
