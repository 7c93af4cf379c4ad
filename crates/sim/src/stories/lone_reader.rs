//! All machines but the coordinator's lose power as it commits, and clients read from that one, perhaps after a
//! cancel that has failed. Then it dies too and is forgotten, the catalog is emptied, and the others come back.
//! Nothing that a client was shown may be taken back.

use std::{sync::Arc, time::Duration};

use baton_protocol::view::Read;
use futures::future::join;
use tokio::time::{sleep, timeout};

use super::start_machines;
use crate::{
    checks::pauses,
    clients::forget,
    cluster::Cluster,
    data::{Arriving, DAYS},
    long_after::lose_catalog,
    run::{NEWEST, Run},
    scenario::in_time,
    workflows,
    world::Moment,
};

const SAVED: u64 = 3;
const ALL: Read = Read { from: Some(1), sinks: true, wait_ms: 0 };

pub async fn story(cluster: Arc<Cluster>, seed: u64) {
    let (world, chance) = (&cluster.world, &cluster.world.chance);
    start_machines(&cluster, 3).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let deliver = |day| stream.deliver(day).expect("/tmp can be written");
    (2..=SAVED).for_each(deliver);
    let run = Run::new(&cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(&cluster, "the first versions", async {
        run.submit().await;
        while run.status().await.saved_version < SAVED {
            sleep(Duration::from_millis(200)).await;
        }
    })
    .await;

    (SAVED + 1..=DAYS).for_each(deliver);
    let committed = timeout(Duration::from_secs(60), world.await_moment(Moment::Committed, 0)).await;
    let lone = committed.ok().flatten().expect("a run with new batches commits");
    let others = Vec::from_iter(cluster.nodes().into_iter().filter(|&node| node != lone));
    others.iter().for_each(|&node| cluster.cut_power(cluster.machine(node)));
    sleep(chance.millis(0..=20_000)).await;
    if chance.one_in(2) {
        run.try_to_cancel_at(lone).await;
    }

    match (run.status_at(lone).await, run.read_at(lone, NEWEST).await, run.read_at(lone, ALL).await) {
        (Some(status), Some(_), Some(_))
            if status.saved_version < super::handovers::record(&cluster).saved_version() =>
        {
            world.count("versions that were withheld for lack of witnesses");
        }
        (Some(_), Some(_), Some(_)) => {}
        (status, ..) => world.violate(pauses::RULE, format!("the last machine refuses a reader; it says {status:?}")),
    }

    cluster.cut_power(cluster.machine(lone));
    world.auditor.lock().may_have_forgotten = true;
    lose_catalog(world);
    others.iter().for_each(|&node| cluster.start(node));
    in_time(&cluster, "the operator's command", forget(&cluster, lone)).await;
    in_time(&cluster, "the output", join(run.watch(), run.follow())).await;
}
