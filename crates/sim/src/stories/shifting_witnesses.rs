//! Machines stay away for long enough to be retired, and return, while a user pauses and resumes a run. Again and again the
//! catalog goes back to some backup, and so does the disk of one machine. No order is undone, and no operator is needed.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Control;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::start_machines;
use crate::{
    backup::Backup, cluster::Cluster, data::Arriving, long_after::lose_catalog, run::Run, scenario::in_time, workflows,
};

const ROUNDS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(15);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[3, 4, 5, 6])).await;
    world.auditor.lock().may_have_forgotten = true;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    let (mut backups, unlucky) = (vec![Backup::take(world)], chance.pick(&cluster.nodes()));
    in_time(&cluster, "the submission", run.submit()).await;
    let leave_some_out = |one_in| {
        for node in cluster.nodes() {
            if chance.one_in(one_in) { cluster.kill(node) } else { cluster.start(node) }
        }
    };
    for _ in 0..ROUNDS {
        for control in [Control::Resume, Control::Pause] {
            leave_some_out(3);
            // The second is about as long as it takes to be retired.
            sleep(chance.millis(0..=6000) + chance.pick(&[Duration::ZERO, Duration::from_secs(32)])).await;
            backups.push(Backup::take(world));
            if timeout(PATIENCE, run.control(control)).await.is_ok() {
                world.count("orders among shifting witnesses");
            }
        }
        let has_power = chance.one_in(2);
        cluster.nodes().into_iter().filter(|&node| !has_power || node == unlucky).for_each(|node| cluster.kill(node));
        backups[chance.below(backups.len())].restore_disk(world, unlucky);
        match backups.get(chance.below(backups.len() + 1)) {
            Some(backup) => backup.restore_catalog(world),
            None => lose_catalog(world),
        }
        leave_some_out(5);
        sleep(PATIENCE).await;
        join_all(cluster.nodes().into_iter().map(|node| run.status_at(node))).await;
        cluster.nodes().into_iter().for_each(|node| cluster.start(node));
        in_time(&cluster, "a status", run.status()).await;
    }
}
