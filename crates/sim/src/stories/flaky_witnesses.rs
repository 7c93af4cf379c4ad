//! After a power cut the catalog is empty, and every disk fails some of its reads. A witness must not take that for the
//! loss of its records: a cancelled run stays, and stays cancelled.

use std::sync::Arc;

use baton_protocol::view::Control;

use super::start_machines;
use crate::{
    cluster::Cluster, data::Arriving, faults::start_one_by_one, long_after::lose_catalog, run::Run, scenario::in_time,
    workflows, world::DriveHealth,
};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[2, 3])).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the cancel", async {
        run.submit().await;
        run.control(Control::Cancel).await;
    })
    .await;

    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    lose_catalog(world);
    world.drives.lock().iter_mut().for_each(|drive| drive.health = DriveHealth::Flaky);
    start_one_by_one(&cluster);
    in_time(&cluster, "an answer", run.status()).await;
    world.count("orders that outlived failed reads");
}
