//! All links lose packets, and connections are reset, while a wide run goes on. That must end no epoch. Then a machine
//! loses power, and the epoch must end within 3 s.

use std::{sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use super::{epochs_begun, start_machines};
use crate::{
    cluster::{Cluster, name},
    data::{Arriving, DAYS},
    run::Run,
    scenario::in_time,
    workflows,
    world::Moment,
};

const RULE: &str = "a slow link ends no epoch, and a dead machine is noticed within 3 s";
const MACHINES: usize = 12;
/// One packet in 300 is then lost three times in a row, and holds its connection up for 1.4 s or more.
const LOSS_PERCENT: usize = 15;
const TIME_TO_NOTICE: Duration = Duration::from_secs(3);

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, MACHINES).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), Some(MACHINES));
    let advance = async |day| {
        stream.deliver(day).expect("/tmp can be written");
        while run.status().await.saved_version < day {
            sleep(Duration::from_millis(200)).await;
        }
    };
    in_time(&cluster, "the submission", run.submit()).await;
    in_time(&cluster, "the first versions", advance(2)).await;

    world.wires.lock().losses.extend((0..MACHINES).map(|machine| (machine, LOSS_PERCENT)));
    for day in 3..=6 {
        world.wires.lock().reset_connections(chance.below(MACHINES));
        in_time(&cluster, "versions in a congested network", advance(day)).await;
        sleep(Duration::from_secs(5)).await;
    }
    let status = run.status().await;
    let on_purpose = world.counts.lock().get("changes of plan").copied().unwrap_or(0);
    if epochs_begun(&cluster) > 1 + on_purpose {
        world.violate(RULE, format!("an epoch was lost, besides {on_purpose} for changes of plan: {status:?}"));
    }

    // The detectors are still wary, but the claim of the next epoch, which shows their verdict, is not held up.
    world.wires.lock().losses.clear();
    let others = status.workers.iter().filter(|&worker| Some(worker) != status.coordinator.as_ref());
    let victim = chance.pick(&Vec::from_iter(others));
    let victim = cluster.nodes().into_iter().find(|&node| name(node) == *victim).expect("it is a node");
    cluster.cut_power(cluster.machine(victim));
    match timeout(TIME_TO_NOTICE, world.await_moment(Moment::Claimed, 0)).await {
        Ok(_) => world.count("deaths that were noticed in a congested network"),
        Err(_) => world.violate(RULE, format!("w{victim} has been dead for {TIME_TO_NOTICE:?}")),
    }
    for day in 7..=DAYS {
        in_time(&cluster, "the last versions", advance(day)).await;
    }
    in_time(&cluster, "the output", run.follow()).await;
}
