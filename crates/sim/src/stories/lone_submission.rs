//! A run is submitted while only one machine is up, and is accepted when the others return. The catalog then loses its
//! data, and that machine its power. The run must end all the same.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use tokio::time::sleep;

use super::start_machines;
use crate::{
    clients::forget, cluster::Cluster, data, long_after::lose_catalog, run::Run, scenario::in_time, workflows,
};

pub async fn story(cluster: Arc<Cluster>, _seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 4])).await;
    sleep(Duration::from_secs(3)).await;
    let lone = chance.pick(&cluster.nodes());
    let others = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| node != lone));
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), data::complete(), None);

    // They go while the inputs are being pinned, or just after.
    let go_and_return = async {
        sleep(Duration::from_millis(chance.any_scale(400))).await;
        others.iter().for_each(|&node| cluster.kill(node));
        sleep(chance.millis(1000..=5000)).await;
        others.iter().for_each(|&node| cluster.start(node));
    };
    in_time(&cluster, "the submission", join(run.submit(), go_and_return)).await;
    world.count("submissions that met a lone machine");

    cluster.cut_power(cluster.machine(lone));
    world.auditor.lock().may_have_forgotten = true;
    lose_catalog(world);
    // Three machines have no spare.
    if cluster.machines().len() == 3 {
        in_time(&cluster, "the operator's command", forget(&cluster, lone)).await;
    }
    in_time(&cluster, "the output", join(run.follow(), run.watch())).await;
}
