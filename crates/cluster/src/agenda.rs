//! Which runs a round of [repair](crate::repair) looks at.
//!
//! A run that gets files is looked at in every round, until it has ended and is in order. After that it costs nothing but its turn in
//! a slow sweep, which finds the copies that were lost in silence. The sweep hurries once round if a member has come or gone.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_catalog::{Range, Revision, Watch};
use baton_protocol::checkpoint::RunKey;
use baton_store::LocalStores;
use tokio::time::{Instant, timeout_at};

use crate::{
    cluster::Cluster,
    index::{DELETED, deleted_key},
};

const SWEPT_RUNS: usize = 4;
const HURRIED_RUNS: usize = 100;
/// Each member lengthens the time between one worker's reads of its active runs' records by this.
const INQUIRY_GAP_PER_MEMBER: Duration = Duration::from_millis(50);

/// What a look at a run has found.
pub(crate) struct Finding {
    /// Whether it has ended, and this worker has no garbage of it.
    pub is_settled: bool,
    pub lacks_copies: bool,
}

pub(crate) struct Agenda {
    unsettled: BTreeSet<RunKey>,
    /// The ids whose records must be read, as they may have been deleted.
    doubted: BTreeSet<String>,
    swept_to: Option<RunKey>,
    /// How many runs the sweep has yet to hurry through.
    hurried_runs: usize,
    /// Of each member: its life, and whether it takes files.
    members: Vec<(u64, bool)>,
    deletions: Watch,
    slots: BTreeMap<String, Revision>,
    inquired_at: Instant,
}

impl Agenda {
    pub fn new(cluster: &Cluster) -> Self {
        let deletions = Watch::new(cluster.registry.catalog.clone(), Range::prefix(DELETED).keys_only());
        let (unsettled, doubted, swept_to, hurried_runs, members, slots) = Default::default();
        Self { unsettled, doubted, swept_to, hurried_runs, members, deletions, slots, inquired_at: Instant::now() }
    }

    /// Waits for so long, and listens for deletions. A worker without files need not.
    pub async fn rest(&mut self, cluster: &Cluster, time: Duration) {
        let until = Instant::now() + time;
        while cluster.local_store.run_count() > 0 && timeout_at(until, self.deletions.changed()).await.is_ok() {}
        tokio::time::sleep_until(until).await;
    }

    /// The runs of the next round. Their records have been read, as far as that was due and possible.
    pub async fn next_round(&mut self, cluster: &Cluster) -> BTreeSet<RunKey> {
        let Cluster { fleet, registry, local_store, .. } = cluster;
        self.unsettled.extend(local_store.take_written_runs());
        self.note_deletions(cluster);
        let swept = self.sweep(cluster);
        let is_time = self.inquired_at.elapsed() > INQUIRY_GAP_PER_MEMBER * fleet.size() as u32;
        if is_time {
            self.inquired_at = Instant::now();
        }
        let asked =
            swept.iter().filter(|run| !self.unsettled.contains(run)).chain(self.unsettled.iter().filter(|_| is_time));
        self.doubted.extend(asked.filter(|run| !has_ended(cluster, run)).map(|run| run.id.clone()));
        if registry.get_many(&Vec::from_iter(self.doubted.iter().cloned())).await.is_ok() {
            self.doubted.clear();
        }
        swept.into_iter().chain(self.unsettled.iter().cloned()).collect()
    }

    pub fn note(&mut self, cluster: &Cluster, run: RunKey, finding: Finding) {
        let was_settled = !self.unsettled.remove(&run);
        if was_settled && finding.lacks_copies && self.hurried_runs == 0 {
            self.hurried_runs = cluster.local_store.run_count();
        }
        if !finding.is_settled {
            self.unsettled.insert(run);
        }
    }

    fn note_deletions(&mut self, cluster: &Cluster) {
        let slots = self.deletions.entries().values().map(|slot| (slot.key.clone(), slot.revision));
        let changed = BTreeMap::from_iter(slots.filter(|(key, revision)| self.slots.get(key) != Some(revision)));
        if changed.is_empty() {
            return;
        }
        // The sweep reads those that this process has not seen yet.
        let is_affected = |run: &RunKey| {
            cluster.registry.seen.confirmed(&run.id).is_some() && changed.contains_key(&deleted_key(&run.id))
        };
        for run in cluster.local_store.runs_after(None, usize::MAX).into_iter().filter(is_affected) {
            self.doubted.insert(run.id.clone());
            self.unsettled.insert(run);
        }
        self.slots.extend(changed);
    }

    fn sweep(&mut self, Cluster { fleet, local_store, .. }: &Cluster) -> Vec<RunKey> {
        let members = fleet.known();
        let members =
            Vec::from_iter(members.iter().map(|it| (it.life, !it.draining && !it.gone && !fleet.is_suspect(it))));
        if std::mem::replace(&mut self.members, members) != self.members
            || local_store.take_discovery()
            || fleet.is_draining()
        {
            self.hurried_runs = local_store.run_count();
        }
        let count = self.hurried_runs.clamp(SWEPT_RUNS, HURRIED_RUNS).min(local_store.run_count());
        let mut runs = local_store.runs_after(self.swept_to.as_ref(), count);
        runs.extend(local_store.runs_after(None, count - runs.len()));
        (self.swept_to, self.hurried_runs) = (runs.last().cloned(), self.hurried_runs.saturating_sub(count));
        runs
    }
}

/// Whether the run is known to need no further files, for as long as it is not deleted or computed again.
pub(crate) fn has_ended(cluster: &Cluster, run: &RunKey) -> bool {
    cluster.registry.seen.confirmed(&run.id).is_some_and(|record| {
        let is_over = record.is_deleted() || (record.phase.has_ended() && !record.wants_coordinator());
        record.run > *run || (record.run == *run && is_over)
    })
}
