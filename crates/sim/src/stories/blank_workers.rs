//! After a power cut the catalog is empty, and the first workers to reach it are new ones with empty disks. They must not
//! found a cluster: a cancelled run stays cancelled, and the same submission starts no second run.

use std::sync::Arc;

use baton_protocol::view::{Control, Refusal};
use futures::future::join3;
use tokio::time::sleep;

use super::start_machines;
use crate::{
    checks::pauses, clients::ask, cluster::Cluster, data::Arriving, long_after::lose_catalog, run::Run,
    scenario::in_time, workflows,
};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[2, 3, 5])).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the cancel", async {
        run.submit().await;
        world.dawdle(3000).await;
        run.control(Control::Cancel).await;
    })
    .await;

    let old = cluster.nodes();
    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    lose_catalog(world);
    *cluster.is_size_untold.lock() = chance.one_in(2);
    let new = Vec::from_iter((0..chance.within(1..=6)).map(|_| cluster.add(cluster.new_machine())));

    let boot = async {
        sleep(chance.millis(5000..=60_000)).await;
        match ask(&cluster, chance.pick(&new), async |worker| worker.status("run").await).await {
            Some(Err(Refusal::Unavailable(reason))) if reason.contains("empty disks") => {
                world.count("workers with empty disks that said why they wait");
            }
            answer => world.violate(pauses::RULE, format!("with only empty disks, the status is {answer:?}")),
        }
        for &node in &old {
            world.dawdle(3000).await;
            cluster.start(node);
        }
    };
    in_time(&cluster, "an answer", join3(boot, run.submit(), run.status())).await;
    in_time(&cluster, "the output", run.follow()).await;
}
