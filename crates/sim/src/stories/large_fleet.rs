//! In a large fleet one machine dies, and the catalog alone goes back to a backup. No run waits for that machine, and no
//! order is lost, though the only other witnesses that had it have since been started from old disks.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Control;
use futures::{FutureExt, future::join_all};
use tokio::time::sleep;

use crate::{
    backup::Backup, checks::orders, clients::insist, cluster::Cluster, copies::record_on, data::Arriving, run::Run,
    scenario::in_time, workflows,
};

const WORKERS: usize = 66;

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    let machines = chance.pick(&[3, 6, 22]);
    let nodes = Vec::from_iter((0..WORKERS).map(|node| cluster.add(node % machines)));
    join_all(nodes.iter().map(|&node| cluster.request(node, |worker| async move { worker.ready().await }.boxed())))
        .await;
    let until_caught_up = async || {
        join_all(nodes.iter().map(|&node| cluster.request(node, |worker| async move { worker.ready().await }.boxed())))
            .await;
    };
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(2));
    in_time(&cluster, "catching up", until_caught_up()).await;
    let backup = Backup::take(world);
    in_time(&cluster, "the submission", run.submit()).await;
    let order = chance.pick(&[Some(Control::Pause), Some(Control::Cancel), None]);
    match order {
        Some(control) => in_time(&cluster, "the order", run.control(control)).await,
        None => in_time(&cluster, "the delete", run.delete()).await,
    }
    sleep(Duration::from_secs(1)).await;

    let has_record = |&node: &usize| record_on(&world.drives.lock()[node], "run").is_some();
    let witnesses = Vec::from_iter(nodes.iter().copied().filter(has_record));
    let dead = cluster.machine(chance.pick(&witnesses));
    for node in witnesses.into_iter().filter(|&node| cluster.machine(node) != dead) {
        cluster.kill(node);
        backup.restore_disk(world, node);
        cluster.start(node);
    }
    sleep(Duration::from_secs(1)).await;
    in_time(&cluster, "catching up again", until_caught_up()).await;

    cluster.cut_power(dead);
    backup.restore_catalog(world);
    // Three machines have no spare.
    for node in cluster.nodes_on(dead).into_iter().filter(|_| machines == 3) {
        in_time(&cluster, "the operator's command", crate::clients::forget(&cluster, node)).await;
    }
    // This asks for no record, as any worker that has seen one would then put it back.
    let recovery = insist(&cluster, async |worker| worker.refresh_revocations().await);
    in_time(&cluster, "a recovery without one machine", recovery).await.expect("it is only refused for a while");
    if !world.catalog.lock().entries.contains_key("runs/run") {
        world.violate(orders::RULE, "the catalog is believed, and lacks a run");
    }
    match order {
        Some(_) => drop(in_time(&cluster, "a status without one machine", run.status()).await),
        None => in_time(&cluster, "a status without one machine", run.check_is_gone()).await,
    }
    world.count("large fleets that did not wait for one machine");
}
