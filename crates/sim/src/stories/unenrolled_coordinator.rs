//! One of three machines loses its disk, and comes back cut off from one of the others. It cannot enrol, so it reaches only one
//! witness. A run that it coordinates must move to a worker that reaches two.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::{finish_stream, start_machines};
use crate::{
    cluster::{Cluster, name},
    data::Arriving,
    run::Run,
    scenario::in_time,
    workflows,
};

const RULE: &str = "a run goes on if one of its workers reaches two witnesses";
const TIME_TO_GO_ON: Duration = Duration::from_secs(60);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let world = &cluster.world;
    start_machines(&cluster, 3).await;
    world.catalog.lock().restart();
    sleep(Duration::from_secs(5)).await;
    world.wires.lock().cuts.extend([(0, 1), (1, 0)]);
    cluster.cut_power(0);
    world.drives.lock()[0].replace(Default::default());
    // Without this note, a second machine must learn its name.
    world.catalog.lock().entries.remove(&format!("enrolled/{}", name(0)));
    cluster.start(0);
    sleep(Duration::from_secs(5)).await;

    let stream = Arriving::new(seed).expect("/tmp can be written");
    stream.deliver(2).expect("/tmp can be written");
    let run = Run::new(&cluster, format!("run-{seed}"), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the submission", run.submit()).await;
    let mut has_led = false;
    let save = async {
        loop {
            let status = run.status().await;
            has_led |= status.coordinator == Some(name(0));
            if status.saved_version >= 2 {
                break;
            }
            sleep(Duration::from_millis(200)).await;
        }
    };
    match timeout(TIME_TO_GO_ON, save).await {
        Ok(()) if has_led => world.count("runs that left a coordinator which could not enrol"),
        Ok(()) => {}
        Err(_) => world.violate(RULE, format!("{:?}", run.status().await)),
    }

    world.wires.lock().cuts.clear();
    world.mended();
    finish_stream(&cluster, &stream, &run, 3).await;
}
