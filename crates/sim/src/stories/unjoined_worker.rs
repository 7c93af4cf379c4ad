//! A worker answers its peers, but has lost the catalog as it started.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::{Control, Phase};
use tokio::time::sleep;

use super::{check_wait_for_cut_off, finish_runs, start_machines};
use crate::{
    backup::Backup,
    checks::{orders, pauses},
    clients::ask,
    cluster::{Cluster, name},
    data::{self, Arriving},
    faults::{Fault::*, Saboteur},
    long_after::lose_catalog,
    run::Run,
    scenario::in_time,
    workflows,
    world::Moment,
};

/// Its disk is empty, so it takes no file, and knows only the workers of its epoch. The one other machine that could keep its
/// files is left out of that for its failures.
pub async fn in_a_run(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    cluster.tuning.lock().inline_carried_bytes = 0;
    start_machines(&cluster, 3).await;
    let mut nodes = cluster.nodes();
    let [unjoined, left_out] = [(); 2].map(|()| nodes.remove(chance.below(nodes.len())));
    for _ in 0..3 {
        cluster.kill(left_out);
        cluster.start(left_out);
        sleep(Duration::from_secs(3)).await;
    }

    let mut saboteur = Saboteur::new(cluster.clone());
    let restart = saboteur.strike(EmptyDisk, unjoined);
    let reads = || world.catalog.lock().member_reads.get(&unjoined).copied();
    let before = reads();
    restart(&cluster);
    // It has had one answer by then, without which it would talk to no one.
    while reads() == before {
        world.await_moment(Moment::Step, 0).await;
    }
    drop(saboteur.strike(CatalogOutOfReach, unjoined));

    let run = Run::new(&cluster, "run".into(), workflows::named("spreads"), data::complete(), Some(2));
    in_time(&cluster, "the submission", run.submit()).await;
    let mut has_taken_part = false;
    in_time(&cluster, "the run", async {
        loop {
            let status = run.status().await;
            has_taken_part |= status.workers.contains(&name(unjoined)) && !status.workers.contains(&name(left_out));
            if status.phase.has_ended() {
                break run.follow().await;
            }
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    if has_taken_part {
        world.count("runs that saved with a worker which had not read the list of members");
    }
}

/// After a power cut it alone has an order, and all that call the witnesses have empty disks. With an odd seed so have
/// all the others. They might be a copy of the cluster, so the recovery waits until it reaches the catalog.
pub async fn in_a_recovery(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    let is_catalog_lost = seed.is_multiple_of(2);
    let (machines, wiped) = if is_catalog_lost { (5, 3) } else { (3, 2) };
    start_machines(&cluster, machines).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    sleep(Duration::from_secs(5)).await;
    let (backup, unjoined) = (Backup::take(world), machines - 1);
    (1 + usize::from(is_catalog_lost && cluster.has_spares())..unjoined).for_each(|node| cluster.kill(node));
    in_time(&cluster, "the cancel", run.control(Control::Cancel)).await;

    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    match is_catalog_lost {
        true => lose_catalog(world),
        false => backup.restore_catalog(world),
    }
    (0..wiped).for_each(|node| world.drives.lock()[node].replace(Default::default()));
    let mend = Saboteur::new(cluster.clone()).strike(CatalogOutOfReach, unjoined);
    // Or else the witness with a disk might find no one listed before it, and make the calls itself.
    (0..wiped).for_each(|node| cluster.start(node));
    sleep(Duration::from_secs(3)).await;
    (wiped..machines).for_each(|node| cluster.start(node));
    check_wait_for_cut_off(&cluster, unjoined).await;
    mend(&cluster);
    if in_time(&cluster, "a status", run.status()).await.phase != Phase::Cancelled {
        world.violate(orders::RULE, "a cancel was lost");
    }
    world.count("recoveries in which empty disks waited for a witness without the catalog");
}

/// The same power cut, but it is this worker whose disk is empty. It talks to no one, and is the one spare machine.
pub async fn without_a_disk(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 4).await;
    let unjoined = world.chance.pick(&cluster.nodes());
    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    world.catalog.lock().restart();
    world.drives.lock()[unjoined].replace(Default::default());
    drop(Saboteur::new(cluster.clone()).strike(CatalogOutOfReach, unjoined));
    cluster.nodes().into_iter().for_each(|node| cluster.start(node));
    finish_runs(&cluster, 1).await;
}

/// The catalog restarts behind its back. Its peers must not take it for silent, or a drain would count on it.
pub async fn with_an_old_tag(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 4).await;
    sleep(Duration::from_secs(5)).await;
    drop(Saboteur::new(cluster.clone()).strike(CatalogOutOfReach, 3));
    world.catalog.lock().restart();
    sleep(Duration::from_secs(5)).await;
    let list = async || ask(&cluster, 0, async |worker| worker.workers().await).await?.ok();
    list().await;
    // For much less than the failure detector allows.
    world.scheduler.freeze(cluster.process(3));
    let thaw = async {
        sleep(Duration::from_millis(900)).await;
        world.scheduler.thaw(cluster.process(3));
    };
    match tokio::join!(list(), thaw).0.and_then(|mut workers| workers.remove(3).reason) {
        Some(reason) if reason.contains("the same catalog") => {
            world.count("slow outsiders that were not called silent")
        }
        reason => world.violate(pauses::RULE, format!("a worker with an old tag is listed with {reason:?}")),
    }
}
