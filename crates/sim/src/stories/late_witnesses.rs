//! After a power cut the catalog is old or empty, and a run's witnesses start late, with good disks. Until they do the
//! run must wait, and say why: its pause, cancel or delete holds, and the same submission starts no second run.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::{Control, Refusal};
use futures::future::join;
use tokio::time::sleep;

use super::start_machines;
use crate::{
    checks::pauses,
    clients::{ask, forget},
    cluster::{Cluster, Role, name},
    copies::record_on,
    data::{Arriving, DAYS},
    run::Run,
    scenario::in_time,
    workflows,
    world::{Entries, NodeId},
};

const SAVED: u64 = 4;

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[6, 7, 9])).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let deliver = |day| stream.deliver(day).expect("/tmp can be written");
    (2..=SAVED).for_each(deliver);
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(2));
    let order = chance.pick(&[Some(Control::Pause), Some(Control::Cancel), None]);
    let mut backups = vec![Entries::new(), world.catalog.lock().entries.clone()];
    in_time(&cluster, "the order", async {
        run.submit().await;
        while run.status().await.saved_version < SAVED {
            sleep(Duration::from_millis(200)).await;
        }
        backups.push(world.catalog.lock().entries.clone());
        match order {
            Some(control) => run.control(control).await,
            None => run.delete().await,
        }
    })
    .await;

    cluster.machines().into_iter().for_each(|machine| cluster.cut_power(machine));
    world.catalog.lock().go_back_to(chance.pick(&backups));
    world.auditor.lock().catalog_went_back();
    (SAVED + 1..=DAYS).for_each(deliver);
    let (mut late, early): (Vec<_>, Vec<_>) = cluster.nodes().into_iter().partition(|&node| is_witness(&cluster, node));
    early.iter().for_each(|&node| cluster.start(node));

    let boot = async {
        sleep(chance.millis(14_000..=120_000)).await;
        if let Some(&node) = early.first() {
            let answer = ask(&cluster, node, async |worker| worker.status("run").await).await;
            match &answer {
                Some(Err(Refusal::Unavailable(reason))) if reason.contains(&name(late[0])) => {
                    world.count("runs that said which witnesses they wait for");
                }
                _ => world.violate(pauses::RULE, format!("without the witnesses, the status is {answer:?}")),
            }
        }
        // For machines that stay away an operator must vouch.
        if chance.one_in(2) {
            let gone = Vec::from_iter(late.pop().into_iter().chain(early.get(1).copied()));
            for &node in &gone {
                cluster.kill(node);
                cluster.set_role(node, Role::Gone);
            }
            late.iter().for_each(|&node| cluster.start(node));
            for node in gone {
                forget(&cluster, node).await;
            }
        }
        late.iter().for_each(|&node| cluster.start(node));
    };
    let look = async {
        match order {
            Some(_) => drop(join(run.submit(), run.status()).await),
            None => run.check_is_gone().await,
        }
    };
    in_time(&cluster, "an answer", join(boot, look)).await;
    if order == Some(Control::Pause) {
        in_time(&cluster, "the resume", run.control(Control::Resume)).await;
    }
    in_time(&cluster, "the output", run.unless_gone(run.follow())).await;
}

/// Whether its disk has the order. Those that only hold the run's files have an earlier record, and start early with that.
fn is_witness(cluster: &Cluster, node: NodeId) -> bool {
    record_on(&cluster.world.drives.lock()[node], "run").is_some_and(|record| record.orders > record.first_order)
}
