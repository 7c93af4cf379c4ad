//! Handing out the runs for a backup, while they go on.

use std::collections::BTreeSet;

use baton_coordinator::{given_files, inherited_refreshes, refreshes_from};
use baton_protocol::{
    backup::{BackupPage, ClusterFacts, RunBackup},
    checkpoint::{FileName, RunKey},
    record::RunRecord,
    view::Refusal,
};
use bytes::Bytes;
use futures::{StreamExt, stream};

use crate::{Worker, pages::PAGE_BYTES, unavailable};

const RUNS_IN_A_PAGE: usize = 128;
const LISTED_AT_ONCE: usize = 8;

impl Worker {
    /// What a backup has beside the runs.
    pub async fn cluster_facts(&self) -> Result<ClusterFacts, Refusal> {
        self.refresh_revocations().await?;
        Ok(ClusterFacts { cluster: self.identity()?, revoked: self.known_revocations().await })
    }

    /// The runs whose ids come after this one.
    pub async fn backup_page(&self, after: &str) -> Result<BackupPage, Refusal> {
        let mut records = self.parts.registry.page(after, RUNS_IN_A_PAGE).await.map_err(unavailable)?;
        let next_after = records.last().map(|last| last.run.id.clone());
        records.retain(|record| record.is_listed());
        let ids = Vec::from_iter(records.iter().map(|record| record.run.id.clone()));
        // A backup that was killed has left its pins. This one pins those runs again, and then lets them go.
        let pinned = self.parts.registry.pinned_ids().await.map_err(unavailable)?;
        let mut page = BackupPage { runs: Vec::new(), unlisted: Vec::new(), next_after };
        for (id, listed) in ids.into_iter().zip(self.with_files(records).await?) {
            match listed {
                Ok(run) if !pinned.contains(&id) => page.runs.push(run),
                _ => page.unlisted.push(id),
            }
        }
        Ok(page)
    }

    /// For a run that replaces its files faster than they are copied. These stay until [`Worker::unpin`], or the next pin.
    pub async fn pin(&self, id: &str) -> Result<RunBackup, Refusal> {
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.existing(&entry, id).await?;
        self.parts.registry.pin(id, record.saved.map(|saved| saved.head)).await.map_err(unavailable)?;
        self.with_files(vec![record.clone()]).await?.remove(0).map_err(|cause| lost(id, cause))
    }

    /// See [`Worker::pin`].
    pub async fn unpin(&self, id: &str) -> Result<(), Refusal> {
        self.parts.registry.pin(id, None).await.map_err(unavailable)
    }

    /// One of [`RunBackup::files`].
    pub async fn backup_file(&self, run: &RunKey, name: FileName) -> Result<Bytes, Refusal> {
        self.reserve(&run.id, PAGE_BYTES).await?;
        let contents = if name == FileName::of_submission(name.digest) {
            let entry = self.parts.registry.get(&run.id).await.map_err(unavailable)?;
            let record = entry.live().filter(|record| record.submission_file() == name);
            let record = record.ok_or_else(|| lost(&run.id, "it has been deleted".into()))?;
            self.while_it_fits(self.parts.stored_submissions.load(record)).await?
        } else {
            self.while_it_fits(self.parts.store.get(run, name)).await?.map_err(|missing| missing.to_string())
        };
        contents.map_err(|cause| lost(&run.id, cause))
    }

    async fn with_files(&self, records: Vec<RunRecord>) -> Result<Vec<Result<RunBackup, String>>, Refusal> {
        self.parts.fleet.refresh().await.map_err(unavailable)?;
        let lists = Vec::from_iter(records.into_iter().map(|record| self.list_files(record)));
        self.while_it_fits(stream::iter(lists).buffered(LISTED_AT_ONCE).collect()).await
    }

    /// By the names in the record and in its files, so that a backup which lacks one is known to.
    async fn list_files(&self, record: RunRecord) -> Result<RunBackup, String> {
        let (store, coordinator, base) = (&self.parts.store, &self.parts.coordinator, record.base_version());
        let submission = coordinator.submission_at(&record, base).await?;
        let mut files = BTreeSet::from_iter([record.submission_file()].into_iter().chain(record.error_file));
        files.extend(given_files(store, &record, &submission).await.map_err(|missing| missing.to_string())?);
        let own = refreshes_from(store, &record, base).await;
        for refreshes in [own, inherited_refreshes(store, &record.run, &submission).await] {
            let refreshes = refreshes.map_err(|missing| missing.to_string())?;
            files.extend(coordinator.files_of_refreshes(&record.run, &refreshes, base).await?);
        }
        if let Some(saved) = record.saved {
            files.extend(store.files_of(&record.run, saved.head).await.map_err(|missing| missing.to_string())?);
        }
        Ok(RunBackup { run: record.run.clone(), record, files })
    }
}

fn lost(id: &str, cause: String) -> Refusal {
    Refusal::NotFound(format!("a file of run {id} cannot be read: {cause}"))
}
