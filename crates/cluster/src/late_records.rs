//! Gives the catalog what a recovery has missed: see [`baton_protocol::late_records`].
//!
//! Until that is done, the late record and its files may be the only ones. So this worker neither writes over the one, nor
//! removes any of the others.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_host::Shared;
use baton_protocol::record::RunRecord;
use futures::TryFutureExt;
use tokio::time::sleep;

use crate::{Cluster, Registry, old_files};

const RETRY: Duration = Duration::from_millis(100);

/// The records that were superseded by one which lacks something of theirs.
#[derive(Default)]
pub(crate) struct LateRecords(Shared<Vec<RunRecord>>);

impl LateRecords {
    /// Notes the older of two records of one id, if it is such.
    pub fn compare(&self, one: &RunRecord, other: &RunRecord) {
        let (older, newer) = if one.age() < other.age() { (one, other) } else { (other, one) };
        if newer.with_missed(older).is_some() || newer.may_have_displaced(older) {
            self.0.update(|noted| {
                noted.retain(|late| late != older);
                noted.push(older.clone());
            });
        }
    }

    pub fn has(&self, id: &str) -> bool {
        self.0.peek(|noted| noted.iter().any(|late| late.run.id == id))
    }

    pub async fn until_empty(&self) {
        self.0.until(Vec::is_empty).await;
    }

    pub async fn until_without(&self, id: &str) {
        self.0.until(|noted| noted.iter().all(|late| late.run.id != id)).await;
    }
}

impl Registry {
    /// Comes before a run takes the id of this deleted one, and so [forgets](RunRecord::tombstone_to_leave) a predecessor.
    pub async fn prepare_successor(&self, deleted: &RunRecord) -> Result<(), Unavailable> {
        let Some(tombstone) = deleted.tombstone_to_leave() else { return Ok(()) };
        loop {
            let entry = self.get(&tombstone.run.id).await?;
            match &entry.record {
                Some(record) => return self.confirm(record).await,
                None => self.put_back(&entry, tombstone.clone()).await?,
            };
        }
    }
}

pub(crate) async fn run(cluster: Arc<Cluster>) {
    let LateRecords(noted) = &cluster.registry.witness.late_records;
    cluster.fleet.until_listed().await;
    loop {
        noted.until(|noted| !noted.is_empty()).await;
        let mut has_failed = false;
        for late in noted.peek(Clone::clone) {
            let rescued = rescue(&cluster, &late.run.id, late.clone());
            match rescued.and_then(|()| skip_epochs(&cluster.registry, &late)).await {
                Ok(()) => noted.update(|noted| noted.retain(|it| *it != late)),
                Err(_) => has_failed = true,
            }
        }
        if has_failed {
            sleep(RETRY).await;
        }
    }
}

/// Returns once the catalog has been read, and lacked nothing of `late`, which comes from the record of this `id`.
async fn rescue(cluster: &Cluster, id: &str, mut late: RunRecord) -> Result<(), Unavailable> {
    let registry = &cluster.registry;
    loop {
        let entry = registry.get(&late.run.id).await?;
        for tombstone in entry.record.iter().flat_map(|record| late.tombstones_unknown_to(record)).collect::<Vec<_>>() {
            Box::pin(rescue(cluster, id, tombstone)).await?;
        }
        let rescued = match &entry.record {
            None => late.clone(),
            Some(record) if record.has_displaced(&late) => {
                let aside = late.set_aside();
                // So that the run has its head and its submission as soon as it is listed.
                if !late.is_deleted() {
                    cluster.local_store.discover().await.map_err(|error| Unavailable(error.to_string()))?;
                    old_files::copy(cluster, &late.run, &aside.run, |_| true).await?;
                }
                late = aside;
                continue;
            }
            Some(record) => match record.with_missed(&late) {
                Some(merged) => merged,
                // The record under its former id is about to be written over.
                None if late.run.id != id && !registry.witness.keep(record.clone()).await => {
                    return Err(Unavailable("the disk has not taken the record".into()));
                }
                None => return Ok(()),
            },
        };
        tracing::warn!(run = late.run.id, "a returning witness has what the catalog had lost; putting it back");
        registry.put_back(&entry, rescued).await?;
    }
}

/// Lets repair remove the files that `late` has left with the run that took its id. It comes after the [`rescue`], which may
/// need them.
async fn skip_epochs(registry: &Registry, late: &RunRecord) -> Result<(), Unavailable> {
    // The rescue has just read the record, and this worker is no witness of it until this has returned.
    while registry.witness.recall(&late.run.id).await.is_some_and(|seen| seen.past_epochs_of(late).is_some()) {
        let entry = registry.get(&late.run.id).await?;
        let Some(record) = entry.live().and_then(|record| record.past_epochs_of(late)) else { break };
        registry.put_back(&entry, record).await?;
    }
    Ok(())
}
