//! A worker joins while all machines but one are down, and a client cancels a run. Then those two are down, the catalog is
//! emptied, and the others start, which have never heard of the new worker. A cancel that was acknowledged must hold.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Control;
use futures::future::join;
use tokio::time::{sleep, timeout};

use super::start_machines;
use crate::{cluster::Cluster, data::Arriving, long_after::lose_catalog, run::Run, scenario::in_time, workflows};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[2, 3])).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    sleep(Duration::from_secs(3)).await;

    let mut away = cluster.nodes();
    let last = away.remove(chance.below(away.len()));
    away.iter().for_each(|&node| cluster.cut_power(cluster.machine(node)));
    let new = cluster.add(cluster.new_machine());
    if timeout(Duration::from_secs(30), run.control(Control::Cancel)).await.is_ok() {
        world.count("orders that a new worker has witnessed");
    }

    [last, new].into_iter().for_each(|node| cluster.cut_power(cluster.machine(node)));
    lose_catalog(world);
    away.iter().for_each(|&node| cluster.start(node));
    let come_back = async {
        sleep(chance.millis(5000..=30_000)).await;
        [last, new].into_iter().for_each(|node| cluster.start(node));
    };
    in_time(&cluster, "an answer", join(come_back, run.status())).await;
}
