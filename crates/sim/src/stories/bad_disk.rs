//! A worker lives on with a disk that fails every call, or answers none. The sound machines must soon have all the copies
//! that are wanted, whatever that worker says of its own, and however long it keeps them waiting.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_protocol::copies::WANTED_COPIES;
use baton_store::parse_path;
use tokio::time::sleep;

use super::{finish_runs, start_machines};
use crate::{
    checks::durable::REPAIR_RULE,
    cluster::Cluster,
    scenario::settle,
    world::{DriveHealth, NodeId},
};

const REPAIR_TIME: Duration = Duration::from_secs(60);
const SOUND: [NodeId; WANTED_COPIES] = [1, 2, 3];

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 4).await;
    finish_runs(&cluster, 12).await;
    settle(&cluster).await;

    if world.chance.one_in(2) {
        world.drives.lock()[0].health = DriveHealth::Dead;
    } else {
        // It lacks every file, and is among the first replicas of many.
        let new = cluster.add(cluster.new_machine());
        cluster.request(new, |worker| Box::pin(async move { worker.ready().await })).await;
        world.drives.lock()[new].health = DriveHealth::Stalled;
        cluster.lose(0);
    }
    sleep(REPAIR_TIME).await;

    let (drives, mut copies) = (world.drives.lock(), BTreeMap::<_, usize>::new());
    let paths = SOUND.iter().flat_map(|&node| drives[node].files().keys());
    paths.filter(|path| parse_path(path).is_some()).for_each(|path| *copies.entry(path).or_default() += 1);
    match copies.iter().find(|(_, count)| **count < WANTED_COPIES) {
        Some((path, count)) => world.violate(REPAIR_RULE, format!("{path} is still on only {count} sound machines")),
        None => world.count("repairs beside a bad disk"),
    }
}
