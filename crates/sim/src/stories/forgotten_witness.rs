//! Only two machines have a pause or a cancel. The catalog and one of them go back to a backup, and an operator wrongly
//! declares the other gone, so the run goes on. When that machine returns after all, the order must hold again.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::{Control, Phase};
use tokio::time::sleep;

use super::start_machines;
use crate::{
    backup::Backup,
    checks::orders,
    clients::{forget, insist},
    cluster::Cluster,
    data::Arriving,
    run::Run,
    scenario::in_time,
    workflows,
};

const SETTLING_TIME: Duration = Duration::from_secs(15);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 3).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    sleep(SETTLING_TIME).await;
    let backup = Backup::take(world);
    // The backup then knows nothing of the order's term, so the next term may well be lower.
    if chance.one_in(2) {
        world.catalog.lock().restart();
        sleep(SETTLING_TIME).await;
    }
    cluster.kill(0);
    let (control, due) = chance.pick(&[(Control::Pause, Phase::Paused), (Control::Cancel, Phase::Cancelled)]);
    in_time(&cluster, "the order", run.control(control)).await;

    (0..3).for_each(|node| cluster.kill(node));
    backup.restore_catalog(world);
    [0, 1].into_iter().for_each(|node| backup.restore_disk(world, node));
    [0, 1].into_iter().for_each(|node| cluster.start(node));
    in_time(&cluster, "the operator's command", forget(&cluster, 2)).await;
    sleep(SETTLING_TIME).await;
    cluster.start(2);
    sleep(SETTLING_TIME).await;
    match in_time(&cluster, "a status", insist(&cluster, async |worker| worker.status("run").await)).await {
        Ok(status) if status.phase == due => world.count("orders that came back with a forgotten witness"),
        answer => world.violate(orders::RULE, format!("after a {control:?}, the status is {answer:?}")),
    }
}
