//! Two machines join while one of the two that there were is down, so neither can become a mirror. A new run must pause,
//! say why, and keep its coordinator. It goes on when that one is back, or when an operator has declared it gone.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use tokio::time::sleep;

use super::{epochs_begun, start_machines};
use crate::{
    checks::pauses,
    clients::{ask, forget},
    cluster::{Cluster, Role},
    data,
    long_after::lose_catalog,
    run::Run,
    scenario::in_time,
    workflows::WORKFLOWS,
};

const SETTLING_TIME: Duration = Duration::from_secs(20);
/// Several times as long as a coordinator's lease.
const WATCHED_TIME: Duration = Duration::from_secs(30);

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 2).await;
    sleep(chance.millis(3000..=5000)).await;
    lose_catalog(world);
    sleep(SETTLING_TIME).await;
    cluster.kill(0);
    (2..4).for_each(|machine| _ = cluster.add(machine));

    let run = Run::new(&cluster, "run".into(), &WORKFLOWS[0], data::complete(), None);
    let watch = async {
        let mut epochs = Vec::new();
        for wait in [SETTLING_TIME, WATCHED_TIME] {
            sleep(wait).await;
            let answer = ask(&cluster, 1, async |worker| worker.status("run").await).await;
            world.report(pauses::check_stalled(answer.as_ref(), true));
            epochs.push(answer.and_then(Result::ok).map(|status| (epochs_begun(&cluster), status.saved_version)));
        }
        if epochs[0] == epochs[1] && epochs[0].is_some_and(|(_, saved)| saved == 0) {
            world.count("runs that were paused for lack of witnesses");
        } else {
            world.violate(pauses::RULE, format!("without witnesses, its epochs and saved versions were {epochs:?}"));
        }
        if chance.one_in(2) {
            cluster.start(0);
        } else {
            cluster.set_role(0, Role::Gone);
            forget(&cluster, 0).await;
        }
    };
    in_time(&cluster, "the submission", join(watch, run.submit())).await;
    in_time(&cluster, "the output", run.follow()).await;
}

/// Two of three machines lose their disks while the third is down. They are on the roster, so a new run goes on. If the catalog
/// is then lost and the third returns, which has never heard of the run, that must still be there.
pub async fn and_two_new_disks(cluster: Arc<Cluster>, _: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    sleep(world.chance.millis(3000..=5000)).await;
    lose_catalog(world);
    sleep(SETTLING_TIME).await;
    (0..3).for_each(|node| cluster.kill(node));
    for node in [1, 2] {
        world.drives.lock()[node].replace(Default::default());
        cluster.start(node);
    }

    let run = Run::new(&cluster, "run".into(), &WORKFLOWS[0], data::complete(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    in_time(&cluster, "the output", run.follow()).await;
    lose_catalog(world);
    cluster.start(0);
    in_time(&cluster, "the output again", run.follow()).await;
    world.count("runs that only new disks had");
}
