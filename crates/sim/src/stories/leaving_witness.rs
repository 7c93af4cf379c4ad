//! One of three machines is dead, and another is draining, which it cannot finish. The third loses its disk, and a fourth
//! joins. The only witness that can vouch for these two is the one that is leaving, and it must do.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::start_machines;
use crate::{
    clients::insist,
    cluster::{Cluster, name},
    data,
    run::Run,
    scenario::in_time,
    workflows::WORKFLOWS,
};

const SETTLING_TIME: Duration = Duration::from_secs(20);

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    // Until the catalog has restarted, the founders are witnesses by their names alone.
    world.catalog.lock().restart();
    sleep(SETTLING_TIME).await;
    // So it hears of its drain only after the death.
    let leaver = cluster.process(1);
    world.scheduler.freeze(leaver);
    insist(&cluster, async |worker| worker.drain(&name(1)).await).await.expect("two machines stay");
    cluster.kill(0);
    world.scheduler.thaw(leaver);
    sleep(SETTLING_TIME).await;

    cluster.kill(2);
    world.drives.lock()[2].replace(Default::default());
    cluster.start(2);
    cluster.add(cluster.new_machine());
    let run = Run::new(&cluster, "run".into(), &WORKFLOWS[0], data::complete(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    world.count("workers for which a leaving witness has vouched");
}
