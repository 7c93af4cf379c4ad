//! A worker joins an epoch, and is restarted while the coordinator is briefly cut off, before any row was sent to it. In a
//! grid it may be the gateway through which its own hub is to get the first `Open`. The run must notice, and end.

use std::{sync::Arc, time::Duration};

use futures::future::join;
use tokio::time::{sleep, timeout};

use crate::{cluster::Cluster, data, run::Run, scenario::in_time, workflows, world::Moment};

const WORKERS: usize = 4;
/// Less than the time to the first heartbeat.
const TIME_TO_JOIN: Duration = Duration::from_millis(200);

pub async fn story(cluster: Arc<Cluster>, _: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    // Each machine is then one row of the grid.
    (0..WORKERS).for_each(|worker| _ = cluster.add(worker / 2));
    sleep(Duration::from_secs(5)).await;
    let run = Run::new(&cluster, "run".into(), workflows::named("thresholds"), data::complete(), Some(WORKERS));
    let restart = async {
        let claimed = timeout(Duration::from_secs(60), world.await_moment(Moment::Claimed, 0)).await;
        let near = cluster.machine(claimed.ok().flatten().expect("a run gets a coordinator"));
        let far = 1 - near;
        world.wires.lock().cuts.insert((far, near));
        sleep(TIME_TO_JOIN).await;
        world.wires.lock().cuts.insert((near, far));
        let victim = chance.pick(&cluster.nodes_on(far));
        cluster.kill(victim);
        cluster.start(victim);
        sleep(chance.millis(100..=400)).await;
        world.wires.lock().cuts.clear();
        world.mended();
        world.count("workers that were restarted as their epoch began");
    };
    in_time(&cluster, "the submission", join(restart, run.submit())).await;
    in_time(&cluster, "the output", run.follow()).await;
}
