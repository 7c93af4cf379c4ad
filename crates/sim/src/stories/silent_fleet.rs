//! A narrow run waits for its next batch in a fleet of many machines, and all but one of those lose power. The run must
//! say that it has paused, in a time that does not grow with the number of silent workers.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::start_machines;
use crate::{
    checks::pauses,
    clients::ask,
    cluster::{Cluster, name},
    data::{Arriving, DAYS},
    run::Run,
    scenario::in_time,
    workflows,
};

const MACHINES: usize = 16;
/// A worker that hears no one takes 4 s to give up its worker group, and as long again for all the others.
const TIME_TO_NOTICE: Duration = Duration::from_secs(10);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, MACHINES).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(2));
    in_time(&cluster, "the first version", async {
        run.submit().await;
        while run.status().await.saved_version == 0 {
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;
    sleep(chance.millis(2000..=4000)).await;

    let survivor = chance.pick(&run.status().await.workers);
    let (survivors, others): (Vec<_>, Vec<_>) = cluster.nodes().into_iter().partition(|&node| name(node) == survivor);
    others.iter().for_each(|&node| cluster.cut_power(cluster.machine(node)));
    sleep(TIME_TO_NOTICE).await;
    let answer = ask(&cluster, survivors[0], async |worker| worker.status("run").await).await;
    world.report(pauses::check_stalled(answer.as_ref(), true));
    world.count("narrow runs that were left with one machine");

    others.iter().for_each(|&node| cluster.start(node));
    (2..=DAYS).for_each(|day| stream.deliver(day).expect("/tmp can be written"));
    in_time(&cluster, "the output", run.follow()).await;
}
