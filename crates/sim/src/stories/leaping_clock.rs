//! Two of a run's three witnesses are away while the clocks leap by months, and the third loses its copy of the record.
//! The catalog is emptied, before the leap or after it. Nobody has deleted the run, so it is back when the two are.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::start_machines;
use crate::{
    clients::forget,
    cluster::Cluster,
    data,
    long_after::{let_months_pass, lose_catalog},
    run::Run,
    scenario::in_time,
    workflows::WORKFLOWS,
};

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 3).await;
    let run = Run::new(&cluster, "run".into(), &WORKFLOWS[0], data::complete(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    in_time(&cluster, "the output", run.follow()).await;
    sleep(Duration::from_secs(15)).await;

    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    let is_emptied_first = chance.one_in(2);
    if !is_emptied_first {
        let_months_pass(world).await;
    }
    cluster.kill(0);
    let mut files = world.drives.lock()[0].files().clone();
    files.retain(|path, _| !path.contains("/run@"));
    world.drives.lock()[0].replace(files);
    lose_catalog(world);
    cluster.start(0);
    if is_emptied_first {
        for node in [1, 2] {
            forget(&cluster, node).await;
        }
        let_months_pass(world).await;
    }
    [1, 2].into_iter().for_each(|node| cluster.start(node));
    sleep(Duration::from_secs(15)).await;
    in_time(&cluster, "the output", run.follow()).await;
    world.count("runs that outlived a leap of the clocks");
}
