//! One run's jobs use up the memory of whichever worker they are on, and the first crash also names an innocent run.
//! The culprit must be paused after at most two crashes, and the other never. Both must give their right answers.

use std::{sync::Arc, time::Duration};

use baton_protocol::{
    crashes::tag_of,
    view::{Control, RunStatus},
};
use tokio::time::{Instant, sleep, timeout};

use super::start_machines;
use crate::{
    clients::insist,
    cluster::Cluster,
    data::{Arriving, DAYS},
    run::Run,
    scenario::in_time,
    workflows,
    world::Runaway,
};

const RULE: &str = "a run that crashes workers is paused after at most two, and no other run is";
const LOOK_GAP: Duration = Duration::from_millis(100);
const TIME_TO_REPORT: Duration = Duration::from_secs(5);
const TIME_TO_BEGIN: Duration = Duration::from_secs(10);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, chance.pick(&[2, 3, 5, 8])).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let deliver = |day| stream.deliver(day).expect("/tmp can be written");
    let [culprit, innocent] = ["culprit", "innocent"].map(|id| {
        Run::new(&cluster, id.into(), workflows::named("history"), stream.root(), chance.pick(&[Some(2), Some(100)]))
    });
    let fed = chance.within(2..=DAYS / 2);
    (2..=fed).for_each(deliver);
    in_time(&cluster, "the submissions", futures::future::join(culprit.submit(), innocent.submit())).await;
    in_time(&cluster, "the culprit's turn", make_room(&culprit, &innocent)).await;
    let (guilty, bystander) = (tag_of(&culprit.status().await.uid), tag_of(&innocent.status().await.uid));
    world.dawdle(chance.any_scale(5000)).await;

    *world.runaway.lock() = Some(Runaway { run: guilty, on: None });
    (fed + 1..DAYS).for_each(deliver);
    let mut crashes = 0;
    in_time(&cluster, "the culprit's pause", async {
        while !is_quarantined(&culprit.status().await) {
            sleep(LOOK_GAP).await;
            if world.runaway.lock().is_none_or(|runaway| runaway.on.is_none()) {
                continue;
            }
            // Filling a machine takes longer than restarting a worker.
            sleep(chance.millis(5000..=8000)).await;
            if is_quarantined(&culprit.status().await) {
                break;
            }
            let victim = world.runaway.lock().as_mut().and_then(|runaway| runaway.on.take()).expect("it was set");
            tracing::info!("FAULT w{victim} runs out of memory");
            cluster.crash(victim, if crashes == 0 { vec![bystander, guilty] } else { vec![guilty] });
            crashes += 1;
            world.dawdle(1000).await;
            cluster.start(victim);
        }
    })
    .await;
    if crashes > 2 {
        world.violate(RULE, format!("it took {crashes} crashes"));
    }
    world.count("runs that were paused for crashing workers");

    // If it were paused too, it would never end.
    deliver(DAYS);
    in_time(&cluster, "the innocent run", innocent.follow()).await;
    if !is_quarantined(&culprit.status().await) {
        world.violate(RULE, "the culprit has gone on by itself");
    }
    *world.runaway.lock() = None;
    in_time(&cluster, "the resume", culprit.control(Control::Resume)).await;
    in_time(&cluster, "the culprit, now harmless", culprit.follow()).await;
    if in_time(&cluster, "a sink writer's wait", wait_of_new_sink_writer(&cluster, &culprit)).await < TIME_TO_REPORT {
        world.violate(RULE, "a new sink writer would not wait for the last one to report its crash");
    }
}

async fn wait_of_new_sink_writer(cluster: &Arc<Cluster>, run: &Run) -> Duration {
    let uid = run.status().await.uid;
    let waited = insist(cluster, |worker| {
        let (uid, taken_over_at) = (uid.clone(), Instant::now());
        Box::pin(async move {
            worker.await_crash_report(&uid, taken_over_at).await;
            Ok(taken_over_at.elapsed())
        })
    });
    waited.await.expect("it refuses nothing")
}

fn is_quarantined(status: &RunStatus) -> bool {
    status.reason.as_ref().is_some_and(|reason| reason.contains("it crashes workers"))
}

/// If there is room for only one run and the innocent one has it, it would keep it while it waits for its last batch.
async fn make_room(culprit: &Run, innocent: &Run) {
    let until_begun = async || {
        while culprit.status().await.epoch == Some(0) {
            sleep(LOOK_GAP).await;
        }
    };
    if timeout(TIME_TO_BEGIN, until_begun()).await.is_err() {
        innocent.control(Control::Pause).await;
        until_begun().await;
        innocent.control(Control::Resume).await;
    }
}
