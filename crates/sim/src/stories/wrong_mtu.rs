//! Machines answer probes, though their large packets vanish, or all of their TCP. If that leaves no two machines, the
//! run must soon say so. If it is one machine, the run must go on without it, and not be held up by it a second time.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Phase;
use tokio::time::{sleep, timeout};

use super::{finish_stream, start_machines};
use crate::{
    cluster::{Cluster, name},
    data::Arriving,
    faults::{Fault, Saboteur},
    run::Run,
    scenario::in_time,
    workflows,
};

const RULE: &str = "a machine that passes only small packets holds no run, and is the run's reason";
const MACHINES: usize = 5;
const TIME_TO_SAY_WHY: Duration = Duration::from_secs(10);
/// A connection is given up after 20 s.
const TIME_TO_GO_ON: Duration = Duration::from_secs(45);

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
    sleep(chance.millis(3000..=6000)).await;

    if seed.is_multiple_of(3) {
        let paths = (0..MACHINES).flat_map(|from| (0..MACHINES).map(move |to| (from, to)));
        let largest = chance.pick(&[0, 1300]);
        world.wires.lock().largest_packets.extend(paths.filter(|(from, to)| from != to).map(|path| (path, largest)));
        stream.deliver(3).expect("/tmp can be written");
        sleep(TIME_TO_SAY_WHY).await;
        for _ in 0..60 {
            let status = run.status().await;
            if status.phase != Phase::Paused {
                world.violate(RULE, format!("with packets of {largest} bytes at most, the status is {status:?}"));
            }
            sleep(Duration::from_secs(1)).await;
        }
        world.wires.lock().largest_packets.clear();
        world.mended();
        world.count("outages in which probes were answered");
        return finish_stream(&cluster, &stream, &run, 4).await;
    }

    let coordinator = run.status().await.coordinator;
    let is_victim = |&node: &usize| (Some(name(node)) == coordinator) == (seed % 3 == 1);
    let victim = chance.pick(&Vec::from_iter(cluster.nodes().into_iter().filter(is_victim)));
    let remedy = Saboteur::new(cluster.clone()).strike(Fault::WrongMtu, victim);
    let is_left_out = async {
        advance(3).await;
        while run.status().await.workers.contains(&name(victim)) {
            sleep(Duration::from_millis(200)).await;
        }
    };
    let outcome = timeout(TIME_TO_GO_ON, is_left_out).await;
    let then = run.status().await;
    for day in 4..=9 {
        in_time(&cluster, "versions without the machine", advance(day)).await;
        sleep(Duration::from_secs(10)).await;
        let now = run.status().await;
        if outcome.is_err() || now.workers.contains(&name(victim)) {
            world.violate(RULE, format!("w{victim} is not left out: {then:?}, and later {now:?}"));
        }
    }
    remedy(&cluster);
    world.count("runs that went on without a machine whose large packets vanish");
    finish_stream(&cluster, &stream, &run, 10).await;
}
