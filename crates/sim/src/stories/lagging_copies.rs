//! Just under half of the machines have one and the same partial or stale copy of the data. Every run must give the
//! answer of the whole data, whichever machines take its submission, coordinate it, or are the first to answer.

use std::sync::Arc;

use super::start_machines;
use crate::{
    cluster::Cluster,
    data::{self, BadMount},
    run::Run,
    scenario::in_time,
    workflows,
};

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    let machines = chance.pick(&[5, 5, 7, 8]);
    start_machines(&cluster, machines).await;
    let (mount, first) = (chance.pick(&[BadMount::Partial, BadMount::Stale]), chance.below(machines));
    let lagging = (first..first + (machines - 1) / 2).map(|node| cluster.machine(node % machines));
    *world.mounts.lock() = lagging.map(|machine| (machine, data::bad_mount(mount))).collect();
    for number in 0..3 {
        let workers = chance.pick(&[Some(2), Some(100)]);
        let run = Run::new(&cluster, format!("run-{number}"), workflows::named("history"), data::complete(), workers);
        in_time(&cluster, "a run beside lagging copies", async {
            run.submit().await;
            run.follow().await;
        })
        .await;
        world.count("runs beside lagging copies");
    }
}
