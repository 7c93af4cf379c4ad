//! Gives a run's replicas its spare submission again, once all who had one have lost their disks or are gone.
//!
//! Copies are made by those who have one (`repair`), so after such a loss only the catalog has the submission and the
//! record, and its own loss would be the run's end. With a file of the run, a worker also keeps its record. A
//! deleted run has no files, so there the replicas take the tombstone alone.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_protocol::{
    copies::{DURABLE_COPIES, WANTED_COPIES, replicas},
    record::RunRecord,
};
use baton_store::Request;
use tokio::time::sleep;

use crate::{Cluster, old_files};

const PAUSE: Duration = Duration::from_secs(2);
/// Each member lengthens the pause after a run by this, as it is one more to put in order.
const PAUSE_PER_MEMBER: Duration = Duration::from_micros(20);
/// So many of a run's replicas look after it. Any more would have every worker of a large fleet call every other.
const CARING_REPLICAS: usize = 4 * WANTED_COPIES;

pub(crate) async fn run(cluster: Arc<Cluster>) {
    loop {
        sleep(PAUSE).await;
        let held = BTreeMap::from_iter(cluster.local_store.inventory());
        let kept = BTreeSet::from_iter(cluster.registry.witness.kept_ids().await);
        let lacks_spare = |record: &RunRecord| match record.is_deleted() {
            true => !kept.contains(&record.run.id),
            false => held.get(&record.run).is_none_or(|files| {
                !files.contains(&record.submission_file()) && !files.contains(&record.large_submission_file())
            }),
        };
        let mut are_available = BTreeMap::new();
        for record in cluster.registry.witness.recall_all().await.into_values().filter(lacks_spare) {
            let is_due = is_due_to_keep(&cluster, &record, &mut are_available).await;
            if is_due && record.is_deleted() {
                cluster.registry.witness.keep(record).await;
            } else if is_due
                && !record.is_deleted()
                && let Ok(Some(bytes)) = cluster.submissions.read(record.facts.submission).await
                && !cluster.fleet.is_draining()
            {
                old_files::put(&cluster, Request::Put(record.run.clone(), record.submission_file(), bytes)).await;
            }
            sleep(PAUSE_PER_MEMBER * cluster.fleet.size() as u32).await;
        }
    }
}

/// Whether this worker is one of the run's first two replicas that answer, of which one may have a full disk.
async fn is_due_to_keep(cluster: &Cluster, record: &RunRecord, are_available: &mut BTreeMap<String, bool>) -> bool {
    let members = cluster.fleet.known();
    let mut order = replicas(&members, &record.run, 0);
    order.retain(|member| !cluster.fleet.has_left(member));
    let own = order.iter().take(CARING_REPLICAS).position(|member| member.name == cluster.fleet.me.name);
    let Some(own) = own else { return false };
    let mut ahead = 0;
    for member in &order[..own] {
        if !are_available.contains_key(&member.name) {
            let is_available = cluster.fleet.is_available(member).await && !cluster.fleet.has_stalled_disk(member);
            are_available.insert(member.name.clone(), is_available);
        }
        ahead += usize::from(are_available[&member.name]);
        if ahead == DURABLE_COPIES {
            return false;
        }
    }
    true
}
