//! Finds out which of the runs on this worker's disk have been deleted, also while it was down.

use std::collections::{BTreeMap, BTreeSet};

use baton_catalog::{Range, Revision, Watch};
use baton_protocol::{checkpoint::RunKey, codec};
use tokio::time::{Instant, timeout_at};

use crate::{
    Registry,
    cluster::Cluster,
    index::{DELETED, deleted_key},
};

/// The slots as they were when this disk last had no deleted run. If the file is lost or damaged, more records are read.
const PATH: &str = "deletions/slots";
const READ_IN_A_ROUND: usize = 512;
const READ_FOR_THE_CACHE: usize = 32;

pub(crate) struct Deletions {
    watch: Watch,
    slots: BTreeMap<String, Revision>,
    /// Whether the file has older slots.
    is_unsaved: bool,
    /// The runs of slots that have changed, until their records are read.
    doubted: BTreeSet<RunKey>,
}

impl Registry {
    /// Has this worker [see](crate::seen::Seen) the deletion of these runs too, of which its cache has files.
    pub async fn follow_deletions(&self, runs: BTreeSet<RunKey>) {
        let before = std::mem::replace(&mut *self.seen.cached_runs.lock(), runs.clone());
        // One may have been deleted before it was followed.
        self.seen.unread_cached_ids.lock().extend(runs.difference(&before).map(|run| run.id.clone()));
        let ids = Vec::from_iter(self.seen.unread_cached_ids.lock().iter().take(READ_FOR_THE_CACHE).cloned());
        if self.get_many(&ids).await.is_ok() {
            self.seen.unread_cached_ids.lock().retain(|id| !ids.contains(id));
        }
    }
}

impl Deletions {
    pub async fn new(Cluster { fleet, registry, .. }: &Cluster) -> Self {
        let watch = Watch::new(registry.catalog.clone(), Range::prefix(DELETED).keys_only());
        let slots = codec::decode(&fleet.host.disk.read(PATH).await.unwrap_or_default()).unwrap_or_default();
        Self { watch, slots, is_unsaved: false, doubted: BTreeSet::new() }
    }

    pub async fn listen_until(&mut self, end: Instant) {
        while timeout_at(end, self.watch.changed()).await.is_ok() {}
    }

    /// Some of them. Their files are to be removed before the next call.
    pub async fn next(&mut self, Cluster { fleet, registry, local_store, .. }: &Cluster) -> Vec<RunKey> {
        if self.doubted.is_empty() && std::mem::take(&mut self.is_unsaved) {
            let _ = fleet.host.disk.write(PATH, codec::encode(&self.slots)).await;
        }
        let slots = self.watch.entries().values().filter(|slot| self.slots.get(&slot.key) != Some(&slot.revision));
        let changed = BTreeMap::from_iter(slots.map(|slot| (slot.key.clone(), slot.revision)));
        if !changed.is_empty() {
            let runs = local_store.runs().into_iter().chain(registry.seen.cached_runs.lock().clone());
            self.doubted.extend(runs.filter(|run| changed.contains_key(&deleted_key(&run.id))));
            self.slots.extend(changed);
            self.is_unsaved = true;
        }
        let mut runs = Vec::from_iter(self.doubted.iter().take(READ_IN_A_ROUND).cloned());
        let Ok(records) = registry.get_many(&Vec::from_iter(runs.iter().map(|run| run.id.clone()))).await else {
            return Vec::new();
        };
        let live = BTreeSet::from_iter(records.iter().filter(|record| !record.is_deleted()).map(|record| &record.run));
        runs.retain(|run| self.doubted.remove(run) && !live.contains(run));
        runs
    }
}
