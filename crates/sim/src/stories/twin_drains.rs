//! Two operators each drain one of three machines at the same moment, and a fourth may have been forgotten. Only one of
//! them may be told that the drain has begun.

use std::sync::Arc;

use baton_frontend::Worker;
use futures::future::join_all;

use super::start_machines;
use crate::{
    checks::durable::RULE,
    clients::insist,
    cluster::{Cluster, name},
};

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    let has_fourth = world.chance.one_in(2);
    start_machines(&cluster, 3 + usize::from(has_fourth)).await;
    if has_fourth {
        cluster.lose(3);
        let _ = insist(&cluster, async |worker: Worker| worker.forget(&name(3)).await).await;
    }
    let drain = |node| insist(&cluster, move |worker: Worker| async move { worker.drain(&name(node)).await });
    match join_all([0, 1].map(drain)).await.iter().flatten().count() {
        1 => world.count("drains that were refused for another"),
        begun => world.violate(RULE, format!("{begun} drains have begun on three machines")),
    }
}

/// The same for all of twelve machines.
pub async fn of_all(cluster: Arc<Cluster>, _: u64) {
    start_machines(&cluster, 12).await;
    let drain = |node| insist(&cluster, move |worker: Worker| async move { worker.drain(&name(node)).await });
    match join_all((0..12).map(drain)).await.iter().flatten().count() {
        10 => cluster.world.count("drains that were refused for another"),
        begun => cluster.world.violate(RULE, format!("{begun} drains have begun on twelve machines")),
    }
}
