//! Every witness is lost for good, and three new workers note each other's names. One of them crashes before an operator
//! has declared the old ones gone. The other two must then become witnesses without it.

use std::sync::Arc;

use tokio::time::sleep;

use super::start_machines;
use crate::{
    cluster::{Cluster, Role},
    data::Arriving,
    operator::forget_lost_workers,
    run::Run,
    scenario::in_time,
    workflows,
    world::Owner,
};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[2, 3])).await;
    for node in cluster.nodes() {
        cluster.kill(node);
        cluster.set_role(node, Role::Gone);
    }
    let new = Vec::from_iter((0..3).map(|_| cluster.add(cluster.new_machine())));
    sleep(chance.millis(5000..=15_000)).await;
    cluster.kill(chance.pick(&new));
    world.spawn(Owner::Outside, forget_lost_workers(cluster.clone()));

    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    world.count("submissions that only new workers have witnessed");
}
