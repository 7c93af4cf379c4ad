//! A run has all of the fleet's memory. The scheduler dies, and later returns. At either moment a further run is submitted,
//! which may reach the new scheduler before the first run's coordinator does. It must wait all the same.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::{Control, Phase};
use tokio::time::sleep;

use super::{finish_stream, start_machines};
use crate::{
    cluster::{Cluster, name},
    data::{self, Arriving},
    run::Run,
    scenario::in_time,
    workflows,
};

const RULE: &str = "a new scheduler admits no run that does not fit";
const SCHEDULER: usize = 0;
/// By then every scheduler knows all, and a run that was admitted has begun.
const SETTLING_TIME: Duration = Duration::from_secs(8);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    *cluster.has_little_memory.lock() = true;
    cluster.tuning.lock().admission.turn = Duration::from_secs(3600);
    start_machines(&cluster, 3).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let holder = Run::new(&cluster, "holder".into(), workflows::named("history"), stream.root(), Some(100));
    in_time(&cluster, "the submission", holder.submit()).await;
    sleep(SETTLING_TIME).await;

    for (id, is_return) in [("after-the-death", false), ("after-the-return", true)] {
        let before = holder.status().await;
        if is_return {
            cluster.start(SCHEDULER)
        } else {
            cluster.kill(SCHEDULER)
        };
        world.dawdle(300).await;
        let late = Run::new(&cluster, id.into(), workflows::named("settles"), data::complete(), Some(100));
        in_time(&cluster, "the submission", late.submit()).await;
        sleep(SETTLING_TIME).await;
        let status = late.status().await;
        if status.phase != Phase::Queued {
            world.violate(RULE, format!("it began beside {before:?}: {status:?}"));
        } else if before.coordinator == Some(name(SCHEDULER)) {
            world.count("schedulers that died with a reservation of their own");
        }
        world.count("runs that waited at a new scheduler");
        late.control(Control::Cancel).await;
    }
    finish_stream(&cluster, &stream, &holder, 2).await;
}
