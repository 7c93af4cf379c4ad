//! Every replica of a stream run's checkpoint is away for a while, and the saved versions cannot be computed again
//! because an old batch is gone or has other rows. The run must wait, say why, and then finish as if nothing had happened.

use std::{sync::Arc, time::Duration};

use baton_protocol::record::RunRecord;
use baton_store::path_of;
use tokio::time::sleep;

use super::start_machines;
use crate::{
    cluster::Cluster,
    data::{Arriving, DAYS},
    run::Run,
    scenario::in_time,
    workflows,
    world::{CATALOG, NodeId},
};

const SAVED: u64 = 5;
const LOOK_GAP: Duration = Duration::from_millis(200);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[6, 7, 9])).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let deliver = |day| stream.deliver(day).expect("/tmp can be written");
    (2..=SAVED).for_each(deliver);
    let workers = chance.pick(&[Some(2), Some(100)]);
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), workers);
    in_time(&cluster, "the first versions", async {
        run.submit().await;
        while run.status().await.saved_version < SAVED {
            sleep(LOOK_GAP).await;
        }
    })
    .await;
    // The spare copy is made in the background.
    sleep(Duration::from_secs(2)).await;

    let day = chance.within(1..=SAVED);
    stream.remove(day).expect("/tmp can be written");
    if chance.one_in(2) {
        stream.deliver_as(day + 10, day).expect("/tmp can be written");
    }
    let (away, others): (Vec<_>, Vec<_>) = cluster.nodes().into_iter().partition(|&node| has_head(&cluster, node));
    if chance.one_in(2) {
        let far = others.iter().map(|&node| cluster.machine(node)).chain([CATALOG]);
        let pairs = far.flat_map(|far| away.iter().map(move |&near| (far, near)));
        let cuts = pairs.flat_map(|(far, near)| [(far, cluster.machine(near)), (cluster.machine(near), far)]);
        let cuts = Vec::from_iter(cuts);
        world.wires.lock().cuts.extend(cuts);
    } else {
        cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
        others.iter().for_each(|&node| cluster.start(node));
    }

    // Each status is checked, so one that says `failed` ends the simulation.
    let (back_at, mut has_said_why) = (world.now() + chance.millis(10_000..=90_000), false);
    while world.now() < back_at {
        has_said_why |= run.status().await.reason.is_some_and(|reason| reason.contains("out of reach"));
        sleep(LOOK_GAP).await;
    }
    if has_said_why {
        world.count("runs that said that they wait for a replica");
    }

    world.wires.lock().cuts.clear();
    world.mended();
    away.iter().for_each(|&node| cluster.start(node));
    (SAVED + 1..=DAYS).for_each(deliver);
    in_time(&cluster, "the run, with its replicas back", run.follow()).await;
}

pub(super) fn has_head(cluster: &Cluster, node: NodeId) -> bool {
    let entry = cluster.world.catalog.lock().entries["runs/run"].value.clone();
    let record: RunRecord = serde_json::from_slice(&entry).expect("a run's entry holds its record");
    let head = record.saved.expect("versions are saved").head;
    cluster.world.drives.lock()[node].files().contains_key(&path_of(&record.run, &head))
}
