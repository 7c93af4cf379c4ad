//! Gives the catalog what a recovery has missed: see [`baton_protocol::late_records`].
//!
//! Until that is done, the late record and its files may be the only ones. So this worker neither writes over the one, nor
//! removes any of the others.

use std::{sync::Arc, time::Duration};

use baton_catalog::Unavailable;
use baton_host::Shared;
use baton_protocol::{
    checkpoint::{FileName, RunKey},
    record::RunRecord,
};
use baton_store::{Reply, Request};
use tokio::time::sleep;

use crate::Cluster;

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

    pub fn may_return_as(&self, id: &str) -> bool {
        self.0.peek(|noted| noted.iter().any(|late| late.recovered_id() == id))
    }

    pub async fn until_without(&self, id: &str) {
        self.0.until(|noted| noted.iter().all(|late| late.run.id != id)).await;
    }
}

pub(crate) async fn run(cluster: Arc<Cluster>) {
    let LateRecords(noted) = &cluster.registry.witness.late_records;
    cluster.fleet.until_listed().await;
    loop {
        noted.until(|noted| !noted.is_empty()).await;
        let mut has_failed = false;
        for late in noted.peek(Clone::clone) {
            match rescue(&cluster, &late).await {
                Ok(()) => noted.update(|noted| noted.retain(|it| *it != late)),
                Err(_) => has_failed = true,
            }
        }
        if has_failed {
            sleep(RETRY).await;
        }
    }
}

/// Returns once the catalog has been read, and lacked nothing of `late`.
async fn rescue(cluster: &Cluster, late: &RunRecord) -> Result<(), Unavailable> {
    let (registry, id, mut late) = (&cluster.registry, &late.run.id, late.clone());
    loop {
        let entry = registry.get(&late.run.id).await?;
        let rescued = match &entry.record {
            None => late.clone(),
            Some(record) if record.has_displaced(&late) => {
                let aside = late.set_aside();
                if !late.is_deleted() {
                    copy_files(cluster, &late.run, &aside.run, |_| true).await?;
                }
                late = aside;
                continue;
            }
            // Whether the run returns is for its witnesses to say, and they have its group 0.
            Some(record) if record.may_have_displaced(&late) => {
                return copy_files(cluster, &late.run, &late.set_aside().run, |file| file.group > 0).await;
            }
            Some(record) => match record.with_missed(&late) {
                Some(merged) => merged,
                // The record under its former id is about to be written over.
                None if late.run.id != *id && !registry.witness.keep(record.clone()).await => {
                    return Err(Unavailable("the disk has not taken the record".into()));
                }
                None => return Ok(()),
            },
        };
        tracing::warn!(run = late.run.id, "a returning witness has what the catalog had lost; putting it back");
        registry.put_back(&entry, rescued).await?;
    }
}

/// Those on this worker's disk. Repair spreads them, and removes the ones that are not needed.
async fn copy_files(
    cluster: &Cluster,
    from: &RunKey,
    to: &RunKey,
    is_wanted: fn(&FileName) -> bool,
) -> Result<(), Unavailable> {
    let store = &cluster.local_store;
    store.discover().await.map_err(|error| Unavailable(error.to_string()))?;
    let files = store.inventory().into_iter().filter(|(run, _)| run == from).flat_map(|(_, files)| files);
    for file in files.filter(|file| is_wanted(file) && !store.lists(to, file)) {
        let outcome = match store.handle(Request::Get(from.clone(), file)).await {
            Reply::Contents(bytes) => store.handle(Request::Put(to.clone(), file, bytes)).await,
            other => other,
        };
        if let Reply::Failed(cause) = outcome {
            return Err(Unavailable(cause));
        }
    }
    Ok(())
}
