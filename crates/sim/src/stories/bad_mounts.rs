//! One machine after another has an empty mount, or a partial or stale copy of the data. No run may fail for that, be
//! refused, or give another answer.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use tokio::time::sleep;

use super::start_machines;
use crate::{
    cluster::Cluster,
    data::{self, BadMount},
    faults::{Fault, Saboteur},
    office::Office,
    run::Run,
    scenario::in_time,
    workflows,
    world::{Moment, Owner},
};

const LONGEST_MS: u64 = 20_000;

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 3, 4, 5, 8])).await;
    let office = Office::open(&cluster, seed);
    let analyst = world.start(Owner::Outside, office.clone().work());
    let mut saboteur = Saboteur::new(cluster.clone());
    for _ in 0..chance.within(1..=3) {
        office.want_a_run();
        let victim = saboteur.aim().await;
        // A bad copy has all of the stream, and would be the only one to have a batch that has yet to arrive.
        let mount = if office.arriving.is_some() { BadMount::Empty } else { chance.pick(&BadMount::ALL) };
        tracing::info!("FAULT a mount that is {mount:?} at w{victim}");
        world.count("bad mounts");
        world.count(format!("faults: a mount that is {mount:?}"));
        *world.mounts.lock() = [(cluster.machine(victim), data::bad_mount(mount))].into();
        if chance.one_in(2) {
            saboteur.strike(Fault::PowerCut, victim)(&cluster);
        }
        for _ in 0..chance.within(1..=3) {
            office.want_a_run();
            sleep(Duration::from_millis(chance.any_scale(LONGEST_MS))).await;
        }
        if chance.one_in(2) {
            saboteur.storm(&Fault::HARMLESS, chance.within(1..=6), || office.want_a_run()).await;
            sleep(Duration::from_millis(LONGEST_MS)).await;
            world.mounts.lock().clear();
            break;
        }
    }
    office.demand.close();
    in_time(&cluster, "the runs, perhaps with a bad mount lasting", analyst).await;
}

/// One machine's stale mount is mended amid a submission, just as another's goes stale. So both may vote for the stale files.
pub async fn amid_a_vote(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 3).await;
    let spoil = |node| *world.mounts.lock() = [(cluster.machine(node), data::bad_mount(BadMount::Stale))].into();
    for number in 0..20 {
        let run = Run::new(&cluster, format!("run-{number}"), workflows::named("settles"), data::complete(), None);
        spoil(number % 3);
        let move_on = async {
            world.await_moment(Moment::Step, chance.below(150) as u64).await;
            spoil((number + 1 + chance.below(2)) % 3);
        };
        in_time(&cluster, "the submission", join(run.submit(), move_on)).await;
        in_time(&cluster, "the run", run.follow()).await;
        world.count("mounts that moved during a submission");
    }
}
