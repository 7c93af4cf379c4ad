//! Machines die, are forgotten or are drained, and at least three are left. No restart of the catalog waits for them from
//! then on, not even from a backup in which they are members, nor after a power cut.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::start_machines;
use crate::{
    backup::Backup,
    clients::{drain, forget},
    cluster::{Cluster, Role},
    data::Arriving,
    faults::start_one_by_one,
    run::Run,
    scenario::in_time,
    workflows,
};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[5, 8])).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    let backup = Backup::take(world);

    let how = chance.pick(&["die", "are forgotten", "are drained"]);
    for _ in 0..chance.within(2..=cluster.nodes().len() as u64 - 3) {
        let node = chance.pick(&cluster.nodes());
        if how == "are drained" {
            drain(&cluster, node);
            while cluster.role(node) != Role::Gone {
                sleep(Duration::from_secs(1)).await;
            }
        }
        cluster.kill(node);
        cluster.set_role(node, Role::Gone);
        if how == "are forgotten" {
            forget(&cluster, node).await;
        }
    }
    sleep(Duration::from_secs(if how == "die" { 45 } else { 0 })).await;

    for _ in 0..3 {
        if chance.one_in(2) {
            cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
            start_one_by_one(&cluster);
        }
        if chance.one_in(2) {
            backup.restore_catalog(world)
        } else {
            world.catalog.lock().restart()
        }
        in_time(&cluster, &format!("a status, after machines {how}"), run.status()).await;
        sleep(chance.millis(3000..=5000)).await;
    }
    world.count("fleets that did not wait for machines that had left");
}
