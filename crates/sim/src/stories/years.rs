//! A cluster that has had many runs.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use baton_catalog::Entry;
use baton_store::parse_path;
use tokio::time::{sleep, timeout};

use super::{finish_runs, start_machines};
use crate::{
    cluster::Cluster,
    data,
    long_after::{lose_catalog, until_files_are_gone},
    run::Run,
    scenario::in_time,
    workflows,
};

const RUNS: usize = 60;
/// A sweep that did not hurry would take many times as long.
const PROMPTLY: Duration = Duration::from_secs(12);
const ENTRIES: usize = 9000;

/// A worker misses a deletion, and another comes back with an empty disk.
pub async fn of_ended_runs(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    finish_runs(&cluster, RUNS).await;
    let run = Run::new(&cluster, "last".into(), workflows::named("settles"), data::complete(), None);
    run.submit().await;
    run.follow().await;
    sleep(PROMPTLY).await;
    cluster.kill(0);
    in_time(&cluster, "the delete", run.delete()).await;
    cluster.start(0);
    if timeout(PROMPTLY, until_files_are_gone(&cluster, "last")).await.is_err() {
        return;
    }

    cluster.kill(1);
    world.drives.lock()[1].replace(Default::default());
    cluster.start(1);
    sleep(2 * PROMPTLY).await;
    let mut copies = BTreeMap::<_, usize>::new();
    for drive in world.drives.lock().iter() {
        drive.files().keys().filter_map(|path| parse_path(path)).for_each(|file| *copies.entry(file).or_default() += 1);
    }
    if copies.len() >= RUNS && copies.values().all(|&count| count == 3) {
        world.count("old clusters that were promptly put in order");
    }
}

/// A snapshot of the catalog takes seconds. Few mirrors may make one, and theirs must be whole.
pub async fn of_a_large_catalog(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    let keys = Vec::from_iter((0..ENTRIES).map(|number| format!("submissions/{number}")));
    let entry = |key: &String| (key.clone(), Entry { key: key.clone(), value: key.clone().into(), revision: 1 });
    world.catalog.lock().entries.extend(keys.iter().map(entry));
    world.catalog.lock().health = crate::world::CatalogHealth::Slow(100);
    start_machines(&cluster, 12).await;
    finish_runs(&cluster, 1).await;
    sleep(PROMPTLY).await;
    let is_segment = |path: &String| path.starts_with("mirror/") && !path.contains("head");
    let mirrors = world.drives.lock().iter().filter(|drive| drive.files().keys().any(is_segment)).count();

    lose_catalog(world);
    in_time(&cluster, "the opening", async {
        while !world.catalog.lock().is_answering() {
            sleep(Duration::from_secs(1)).await;
        }
    })
    .await;
    let is_whole = keys.iter().all(|key| world.catalog.lock().entries.get(key).is_some_and(|it| it.value == *key));
    if is_whole && mirrors <= 6 {
        world.count("large catalogs that few mirrors have kept");
    }
}
