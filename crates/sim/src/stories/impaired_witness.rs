//! Only two machines have an order. The catalog and one of them go back to a backup from before it. The other answers its
//! peers, but cannot reach the catalog, or write to its disk, or both. The order must hold, and no operator helps. The
//! recovery waits for as long as the witness is cut off from the catalog, but not for its disk.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::{Control, Phase};
use tokio::time::sleep;

use super::{check_wait_for_cut_off, start_machines, stream_up_to};
use crate::{
    backup::Backup,
    checks::orders,
    clients::insist,
    cluster::Cluster,
    data::Arriving,
    faults::{Fault::*, Saboteur},
    run::Run,
    scenario::in_time,
    workflows,
};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 3, 5])).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let prepare = |id: &str| Run::new(&cluster, id.into(), workflows::named("history"), stream.root(), None);
    let (cancelled, deleted) = (prepare("cancelled"), prepare("deleted"));
    in_time(&cluster, "the submissions", futures::future::join(cancelled.submit(), deleted.submit())).await;
    sleep(chance.millis(2000..=5000)).await;
    let backup = Backup::take(world);

    let mut others = cluster.nodes();
    let [old, impaired] = [(); 2].map(|()| others.remove(chance.below(others.len())));
    // With a spare machine a third has the order, and loses its disk.
    let third = others.get(2).copied().filter(|_| cluster.has_spares());
    others.iter().filter(|&&node| Some(node) != third).for_each(|&node| cluster.kill(node));
    in_time(&cluster, "the orders", async {
        insist(&cluster, async |worker| worker.revoke("eve", 1).await).await.expect("two machines are up");
        cancelled.control(Control::Cancel).await;
        deleted.delete().await;
    })
    .await;

    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    backup.restore_catalog(world);
    backup.restore_disk(world, old);
    third.into_iter().for_each(|node| world.drives.lock()[node].replace(Default::default()));
    let mut saboteur = Saboteur::new(cluster.clone());
    let cut = (!chance.one_in(4)).then(|| saboteur.strike(CatalogOutOfReach, impaired));
    cluster.start(impaired);
    while !cluster.has_read_disk(impaired) {
        sleep(Duration::from_millis(1)).await;
    }
    if let Some(fault) = chance.pick(&[None, Some(FullDisk), Some(StalledDisk)]) {
        drop(saboteur.strike(fault, impaired));
    }
    others.iter().chain([&old]).for_each(|&node| cluster.start(node));
    if let Some(mend) = cut {
        check_wait_for_cut_off(&cluster, impaired).await;
        mend(&cluster);
    }
    in_time(&cluster, "the recovery", async {
        while !world.catalog.lock().is_answering() {
            sleep(Duration::from_millis(1)).await;
        }
    })
    .await;

    // From here on only the catalog can have the orders.
    cluster.kill(impaired);
    if in_time(&cluster, "a status", cancelled.status()).await.phase != Phase::Cancelled {
        world.violate(orders::RULE, "a cancel was lost");
    }
    in_time(&cluster, "a status", deleted.check_is_gone()).await;
    let revoked = insist(&cluster, async |it| Ok((it.refresh_revocations().await?, it.known_revocations().await).1));
    if !in_time(&cluster, "the revocations", revoked).await.is_ok_and(|revoked| revoked.contains_key("eve")) {
        world.violate(orders::RULE, "a revocation was lost");
    }
    world.count("orders that only an impaired witness had");
}

/// The witness also has saved versions, and many records. While it gives them to the catalog, workers restart and the
/// catalog goes back again.
pub async fn with_many_records(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 3).await;
    sleep(Duration::from_secs(3)).await;
    let backup = Backup::take(world);
    let mut nodes = cluster.nodes();
    let [old, impaired, away] = [(); 3].map(|()| nodes.remove(chance.below(nodes.len())));
    cluster.kill(away);
    let (stream, run) = stream_up_to(&cluster, seed, 3).await;
    in_time(&cluster, "the pause", run.control(Control::Pause)).await;
    let prepare = |number| Run::new(&cluster, format!("r{number}"), workflows::named("history"), stream.root(), None);
    let others = Vec::from_iter((0..if seed.is_multiple_of(8) { 260 } else { 3 }).map(prepare));
    for other in &others {
        in_time(&cluster, "a submission", other.submit()).await;
        in_time(&cluster, "a cancel", other.control(Control::Cancel)).await;
    }

    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    backup.restore_catalog(world);
    backup.restore_disk(world, old);
    let mend = Saboteur::new(cluster.clone()).strike(CatalogOutOfReach, impaired);
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    check_wait_for_cut_off(&cluster, impaired).await;
    mend(&cluster);
    for _ in 0..chance.below(6) {
        sleep(chance.millis(0..=4000)).await;
        let node = chance.pick(&cluster.nodes());
        cluster.kill(node);
        cluster.start(node);
        if chance.one_in(3) {
            backup.restore_catalog(world);
        }
    }
    // A status is checked against all that its client has been told.
    for run in others.iter().chain([&run]) {
        in_time(&cluster, "a status", run.status()).await;
    }
    world.count("versions that only an impaired witness had");
}
