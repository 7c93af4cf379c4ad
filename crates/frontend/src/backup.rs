//! Handing out the runs for a backup, while they go on.

use std::{collections::BTreeSet, time::Duration};

use baton_coordinator::{given_files, inherited_refreshes, refreshes_from};
use baton_protocol::{
    backup::{BackedUpRecord, BackupPage, ClusterFacts, RunBackup},
    checkpoint::{FileName, RunKey},
    record::RunRecord,
    view::{Phase, Refusal},
};
use baton_store::Missing;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep};

use crate::{Worker, pages::PAGE_BYTES, unavailable};

const RUNS_IN_A_PAGE: usize = 128;
const LISTED_AT_ONCE: usize = 8;
const REPLAY_POLL: Duration = Duration::from_millis(100);
/// A run whose replay has been held up for so long is left out, so that it keeps no other from being backed up.
const LONGEST_DELAY: Duration = Duration::from_secs(10);
/// The same for one that only takes long. A client waits for longer than this.
const LONGEST_REPLAY: Duration = Duration::from_secs(600);

impl Worker {
    /// What a backup has beside the runs.
    pub async fn cluster_facts(&self) -> Result<ClusterFacts, Refusal> {
        self.refresh_revocations().await?;
        let (cluster, descent) = (self.site().await?.identity.clone(), self.parts.membership.descent().await);
        Ok(ClusterFacts {
            cluster,
            revoked: self.known_revocations().await,
            restrictions: self.restrictions().await?,
            descent: Some(descent.map_err(unavailable)?),
        })
    }

    /// The runs whose ids come after this one.
    pub async fn backup_page(&self, after: &str) -> Result<BackupPage, Refusal> {
        let mut records = self.parts.registry.page(after, RUNS_IN_A_PAGE).await.map_err(unavailable)?;
        let next_after = records.last().map(|last| last.run.id.clone());
        records.retain(|record| record.is_listed());
        let ids = Vec::from_iter(records.iter().map(|record| record.run.id.clone()));
        let mut page = BackupPage { runs: Vec::new(), unlisted: Vec::new(), next_after };
        for (id, listed) in ids.into_iter().zip(self.with_files(records).await?) {
            match listed {
                Ok(run) => page.runs.push(run),
                Err(_) => page.unlisted.push(id),
            }
        }
        Ok(page)
    }

    /// For a run that replaces its files faster than they are copied. These stay until [`Worker::unpin`], if the pin is renewed.
    pub async fn pin(&self, id: &str, holder: u64) -> Result<RunBackup, Refusal> {
        self.await_replay(id).await?;
        let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
        let record = self.existing(&entry, id).await?;
        self.parts.membership.pin(id, holder, record.saved.map(|saved| saved.head)).await.map_err(unavailable)?;
        self.with_files(vec![record.clone()]).await?.remove(0).map_err(|cause| lost(id, cause))
    }

    /// See [`Worker::pin`].
    pub async fn renew_pin(&self, id: &str, holder: u64) -> Result<(), Refusal> {
        self.parts.membership.renew_pin(id, holder).await.map_err(unavailable)
    }

    /// See [`Worker::pin`].
    pub async fn unpin(&self, id: &str, holder: u64) -> Result<(), Refusal> {
        self.parts.membership.pin(id, holder, None).await.map_err(unavailable)
    }

    /// One of [`RunBackup::files`].
    pub async fn backup_file(&self, run: &RunKey, name: FileName) -> Result<Bytes, Refusal> {
        self.reserve(&run.id, PAGE_BYTES).await?;
        let contents = if name == FileName::of_submission(name.digest) {
            let entry = self.parts.registry.get(&run.id).await.map_err(unavailable)?;
            let record = entry.live().filter(|record| record.submission_file() == name);
            let record = record.ok_or_else(|| lost(&run.id, "it has been deleted".into()))?;
            self.while_it_fits(self.parts.stored_submissions.load(record)).await?.map_err(|reason| reason.to_string())
        } else {
            self.or_replay(run, self.while_it_fits(self.parts.store.get(run, name)).await?).await
        };
        contents.map_err(|cause| lost(&run.id, cause))
    }

    /// Like any reader, a backup has what it does not find computed again.
    async fn or_replay<T>(&self, run: &RunKey, found: Result<T, Missing>) -> Result<T, String> {
        if let Some(missing) = found.as_ref().err().filter(|missing| !missing.file.is_irreplaceable()) {
            let _ = self.note_miss(run, missing.file, Instant::now()).await;
        }
        found.map_err(|missing| missing.to_string())
    }

    async fn await_replay(&self, id: &str) -> Result<(), Refusal> {
        let (began, mut moved_at) = (Instant::now(), Instant::now());
        while moved_at.elapsed() < LONGEST_DELAY && began.elapsed() < LONGEST_REPLAY {
            let entry = self.parts.registry.get(id).await.map_err(unavailable)?;
            let Some(record) = entry.live().filter(|it| it.missing.is_some() && it.replay_error.is_none()) else {
                break;
            };
            if record.replay_delay().is_none() && (record.is_stopped() || record.phase != Phase::Paused) {
                moved_at = Instant::now();
            }
            sleep(REPLAY_POLL).await;
        }
        Ok(())
    }

    async fn with_files(&self, records: Vec<RunRecord>) -> Result<Vec<Result<RunBackup, String>>, Refusal> {
        self.parts.fleet.refresh().await.map_err(unavailable)?;
        let has_original = self.restoration().await?.is_some();
        let list = |record: RunRecord| async move {
            let earlier = if has_original { self.earlier_clusters(&record.run.id).await? } else { Vec::new() };
            let (run, files) = (record.run.clone(), self.list_files(&record).await);
            let record = BackedUpRecord { record, earlier_clusters: earlier.into_iter().rev().collect() };
            Ok(files.map(|files| RunBackup { run, record, files }))
        };
        let lists = Vec::from_iter(records.into_iter().map(list));
        self.while_it_fits(stream::iter(lists).buffered(LISTED_AT_ONCE).try_collect()).await?
    }

    /// By the names in the record and in its files, so that a backup which lacks one is known to.
    async fn list_files(&self, record: &RunRecord) -> Result<BTreeSet<FileName>, String> {
        let (store, coordinator, base) = (&self.parts.store, &self.parts.coordinator, record.base_version());
        let submission = coordinator.submission_at(record, base).await.map_err(|reason| reason.to_string())?;
        let mut files = BTreeSet::from([record.submission_file()]);
        // No replay makes an error's full message again. Without it a status has the summary, and says so.
        // Only a preview needs the other.
        for file in [record.error_file, record.failed_batches()].into_iter().flatten() {
            if store.get(&record.run, file).await.is_ok() {
                files.insert(file);
            }
        }
        files.extend(given_files(store, record, &submission).await.map_err(|missing| missing.to_string())?);
        let own = refreshes_from(store, record, base).await;
        for refreshes in [own, inherited_refreshes(store, &record.run, &submission).await] {
            let refreshes = refreshes.map_err(|missing| missing.to_string())?;
            let refreshed = coordinator.files_of_refreshes(&record.run, &refreshes, base).await;
            files.extend(refreshed.map_err(|reason| reason.to_string())?);
        }
        if let Some(saved) = record.saved {
            files.extend(self.or_replay(&record.run, store.files_of(&record.run, saved.head).await).await?);
        }
        Ok(files)
    }
}

fn lost(id: &str, cause: String) -> Refusal {
    Refusal::NotFound(format!("a file of run {id} cannot be read: {cause}"))
}
