//! A run is cancelled while its workers are slowly compiling it. None of them may go on to plan it.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Control;
use tokio::time::sleep;

use super::start_machines;
use crate::{cluster::Cluster, data, run::Run, scenario::in_time, workflows};

const RULE: &str = "planning ends with a cancel";
const MACHINES: usize = 4;
const SLOWEST_JOB_MS: u64 = 60_000;
const LOOK_GAP: Duration = Duration::from_millis(100);
const TIME_TO_STOP: Duration = Duration::from_secs(3);

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, MACHINES).await;
    // A run that takes the whole fleet would have been planned ahead.
    let run = Run::new(&cluster, "run".into(), workflows::named("settles"), data::complete(), Some(MACHINES - 1));
    in_time(&cluster, "the submission", run.submit()).await;
    world.wires.lock().slow_processors.extend((0..MACHINES).map(|machine| (machine, SLOWEST_JOB_MS)));
    in_time(&cluster, "the first epoch", async {
        while run.status().await.epoch == Some(0) {
            sleep(LOOK_GAP).await;
        }
    })
    .await;
    sleep(chance.millis(0..=5000)).await;

    run.control(Control::Cancel).await;
    sleep(TIME_TO_STOP).await;
    let before = *world.jobs.lock();
    sleep(Duration::from_millis(SLOWEST_JOB_MS)).await;
    let late_jobs = *world.jobs.lock() - before;
    if late_jobs > 0 {
        world.violate(RULE, format!("{late_jobs} jobs began over {TIME_TO_STOP:?} after it"));
    }
    world.count("runs that were cancelled on slow processors");
}
