//! Two of three machines are replaced, and the disk of the third is full. Under the old names, which that disk has, the two
//! go on by themselves. Under new names they wait, until an operator has declared the third gone although it answers.

use std::sync::Arc;

use tokio::time::sleep;

use super::start_machines;
use crate::{
    clients::insist,
    cluster::{Cluster, Role, name},
    data,
    run::Run,
    scenario::in_time,
    workflows::WORKFLOWS,
    world::DriveHealth,
};

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 3).await;
    // Until the catalog has restarted, the founders are witnesses by their names alone.
    world.catalog.lock().restart();
    sleep(chance.millis(10_000..=20_000)).await;
    world.drives.lock()[0].health = DriveHealth::Full;
    let has_new_names = chance.one_in(2);
    [1, 2].into_iter().for_each(|node| cluster.kill(node));
    for node in [1, 2] {
        world.drives.lock()[node].replace(Default::default());
        if has_new_names {
            cluster.set_role(node, Role::Gone);
            cluster.add(cluster.new_machine());
        }
        cluster.start(node);
    }
    sleep(chance.millis(5000..=10_000)).await;
    for node in [1, 2, 0].into_iter().filter(|_| has_new_names) {
        let forget = insist(&cluster, |worker| async move { worker.forget(&name(node)).await });
        // If it is refused, the run must go on all the same.
        let _ = in_time(&cluster, "the operator's command", forget).await;
    }
    let run = Run::new(&cluster, "run".into(), &WORKFLOWS[0], data::complete(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    in_time(&cluster, "the output", run.follow()).await;
    world.count("runs that did without a full disk");
}
