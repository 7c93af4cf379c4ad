//! A worker drains that has the only copies of some versions, which an old backup has made the others forget. They have
//! paused the run at an earlier version, so by their record those files are garbage.

use std::{sync::Arc, time::Duration};

use baton_catalog::Entry;
use baton_protocol::{copies::Member, record::RunRecord, view::Control};
use tokio::time::sleep;

use super::{cut_off_worker::cut, old_files::restore_founders, start_machines};
use crate::{
    backup::Backup,
    checks::durable,
    clients::{ask, drain, insist},
    cluster::{Cluster, Role, name},
    data::Arriving,
    run::Run,
    scenario::in_time,
    workflows,
    world::{CATALOG, NodeId},
};

/// Each is on the machine with its number.
const FIRST: NodeId = 0;
const SECOND: NodeId = 1;
const HOLDER: NodeId = 2;
const LAST_DAY: u64 = 4;
const LOOK_GAP: Duration = Duration::from_millis(200);
const AT_REST: Duration = Duration::from_secs(10);

/// The holder has given the catalog its late record, but the peers cannot read that.
pub async fn to_stale_peers(cluster: Arc<Cluster>, seed: u64) {
    let (_stream, backup) = save_versions(&cluster, seed).await;
    cluster.kill(HOLDER);
    forget_versions(&cluster, &backup).await;
    [FIRST, SECOND].into_iter().for_each(|peer| cut(&cluster, peer, &[CATALOG, HOLDER]));
    cluster.start(HOLDER);
    until(&cluster, "the late record", || record(&cluster).saved_version() == LAST_DAY).await;
    sleep(2 * AT_REST).await;
    begin_drain(&cluster).await;
    hand_over(&cluster).await;
    cluster.world.count("drains to peers with a stale record");
}

/// The holder has begun to drain before the backup is restored, and cannot tell that another term has begun.
pub async fn from_an_earlier_term(cluster: Arc<Cluster>, seed: u64) {
    let (_stream, backup) = save_versions(&cluster, seed).await;
    cut(&cluster, HOLDER, &[FIRST, SECOND]);
    begin_drain(&cluster).await;
    cut(&cluster, HOLDER, &[CATALOG]);
    forget_versions(&cluster, &backup).await;
    hand_over(&cluster).await;
    cluster.world.count("drains that began in an earlier term");
}

/// The backup is from before the holder joined. The second is down while the later versions are saved.
async fn save_versions(cluster: &Arc<Cluster>, seed: u64) -> (Arriving, Backup) {
    start_machines(cluster, 2).await;
    let stream = Arriving::new(seed).expect("/tmp can be written");
    let run = Run::new(cluster, "run".into(), workflows::named("history"), stream.root(), None);
    in_time(cluster, "the submission", run.submit()).await;
    sleep(AT_REST).await;
    let backup = Backup::take(&cluster.world);
    cluster.add(HOLDER);
    until(cluster, "the first version", || record(cluster).saved_version() == 1).await;
    sleep(AT_REST).await;
    cluster.kill(SECOND);
    (2..=LAST_DAY).for_each(|day| stream.deliver(day).expect("/tmp can be written"));
    while in_time(cluster, "a status", run.status()).await.saved_version < LAST_DAY {
        sleep(LOOK_GAP).await;
    }
    order(cluster, Control::Pause).await;
    sleep(AT_REST).await;
    // So that nothing can be computed again.
    (2..=LAST_DAY).for_each(|day| stream.remove(day).expect("/tmp can be written"));
    (stream, backup)
}

/// Restores the backup, and takes the run to as high an epoch as it had.
async fn forget_versions(cluster: &Cluster, backup: &Backup) {
    let epoch = record(cluster).epoch;
    restore_founders(cluster, backup);
    until(cluster, "the recovery", || cluster.world.catalog.lock().is_answering()).await;
    loop {
        sleep(AT_REST).await;
        order(cluster, Control::Pause).await;
        if record(cluster).epoch >= epoch {
            return sleep(AT_REST).await;
        }
        order(cluster, Control::Resume).await;
    }
}

/// The write of a drain lands, long after the peers have said that they stay.
async fn begin_drain(cluster: &Cluster) {
    let mark = |entry: &mut Entry| {
        let member = Member { draining: true, ..serde_json::from_slice(&entry.value).expect("it holds a member") };
        entry.value = serde_json::to_vec(&member).expect("a member is plain data").into();
        entry.revision = entry.revision.wrapping_add(1);
    };
    cluster.world.catalog.lock().entries.entry(format!("workers/{}", name(HOLDER))).and_modify(mark);
    let answer = ask(cluster, HOLDER, async |worker| worker.workers().await).await;
    assert!(matches!(&answer, Some(Ok(workers)) if workers[HOLDER].draining), "the holder has answered {answer:?}");
}

/// The holder reaches its peers for a while before all reach the catalog. Once it has gone, the run must have its files.
async fn hand_over(cluster: &Arc<Cluster>) {
    let world = &cluster.world;
    world.wires.lock().cuts.retain(|&(from, to)| from == CATALOG || to == CATALOG);
    world.mended();
    sleep(2 * AT_REST).await;
    world.wires.lock().cuts.clear();
    world.mended();
    until(cluster, "the late record", || record(cluster).saved_version() == LAST_DAY).await;
    drain(cluster, HOLDER);
    until(cluster, "the drain", || cluster.role(HOLDER) == Role::Gone).await;
    sleep(AT_REST).await;

    let (record, drives) = (record(cluster), world.drives.lock());
    let head = record.saved.expect("it has saved versions").head;
    for file in durable::files_of(&drives, &record.run, head).expect("a head names its files") {
        world.report(durable::check_copies(&drives, &record.run, &file, durable::Destroyed::DoesNotCount));
    }
}

async fn order(cluster: &Cluster, control: Control) {
    let give = insist(cluster, |worker| async move { worker.control("run", control, Default::default()).await });
    in_time(cluster, "an order", give).await.expect("the run has not ended");
}

pub fn record(cluster: &Cluster) -> RunRecord {
    let entries = &cluster.world.catalog.lock().entries;
    serde_json::from_slice(&entries.get("staged/runs/run").unwrap_or_else(|| &entries["runs/run"]).value)
        .expect("it holds a record")
}

async fn until(cluster: &Cluster, what: &str, is_met: impl Fn() -> bool) {
    in_time(cluster, what, async {
        while !is_met() {
            sleep(LOOK_GAP).await;
        }
    })
    .await;
}
