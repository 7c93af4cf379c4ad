//! Only two machines have an order. The catalog and one of them go back to a backup from before it, and the other starts
//! late. Runs must wait for that one, and say so: the pause, cancel, delete or revocation holds.

use std::sync::Arc;

use baton_protocol::view::{Control, Refusal};
use tokio::time::sleep;

use super::start_machines;
use crate::{
    backup::Backup,
    checks::{orders, pauses},
    clients::{ask, insist},
    cluster::{Cluster, name},
    data::Arriving,
    run::Run,
    scenario::in_time,
    workflows,
};

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 3, 5])).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    sleep(chance.millis(2000..=5000)).await;
    let backup = Backup::take(world);

    let mut others = cluster.nodes();
    let [old, sound] = [(); 2].map(|()| others.remove(chance.below(others.len())));
    // With a spare machine a third has the order, and loses its disk.
    let third = others.get(2).copied().filter(|_| cluster.has_spares());
    others.iter().filter(|&&node| Some(node) != third).for_each(|&node| cluster.kill(node));
    let order = chance.pick(&[Some(Control::Pause), Some(Control::Cancel), None]);
    in_time(&cluster, "the orders", async {
        insist(&cluster, async |worker| worker.revoke("eve", 1).await).await.expect("two machines are up");
        match order {
            Some(control) => run.control(control).await,
            None => run.delete().await,
        }
    })
    .await;

    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    backup.restore_catalog(world);
    backup.restore_disk(world, old);
    third.into_iter().for_each(|node| world.drives.lock()[node].replace(Default::default()));
    others.iter().chain([&old]).for_each(|&node| cluster.start(node));
    sleep(chance.millis(10_000..=120_000)).await;
    match ask(&cluster, old, async |worker| worker.status("run").await).await {
        Some(Err(Refusal::Unavailable(reason))) if reason.contains(&name(sound)) => {
            world.count("old disks that waited for a sound one");
        }
        answer => world.violate(pauses::RULE, format!("without the sound witness, the status is {answer:?}")),
    }
    cluster.start(sound);
    match order {
        Some(_) => drop(in_time(&cluster, "a status", run.status()).await),
        None => in_time(&cluster, "a status", run.check_is_gone()).await,
    }
    let revoked = insist(&cluster, async |it| Ok((it.refresh_revocations().await?, it.known_revocations().await).1));
    if !in_time(&cluster, "the revocations", revoked).await.is_ok_and(|revoked| revoked.contains_key("eve")) {
        world.violate(orders::RULE, "a revocation was lost");
    }
}
