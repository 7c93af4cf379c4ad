//! Taking in the runs of a backup. A run's files come first and then its record, so it appears whole or not at all.

use std::{collections::BTreeMap, time::Duration};

use baton_cluster::RESTORED;
use baton_coordinator::consider;
use baton_protocol::{
    Digest, Version,
    backup::{ClusterFacts, Restoration},
    checkpoint::{FileName, ID_RULE, RunKey, is_valid_id},
    record::RunRecord,
    view::Refusal,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Worker, unavailable};

/// An upload that has stood still for so long is dropped.
const UPLOAD_SILENCE: Duration = Duration::from_secs(10);
/// No upload begins while the others will take more than this part of the worker's memory.
const UPLOADS_DIVISOR: u64 = 8;

/// The files of which only some parts have come.
#[derive(Default)]
pub(crate) struct Uploads(Mutex<BTreeMap<(RunKey, FileName), Upload>>);

struct Upload {
    contents: Vec<u8>,
    bytes: usize,
    heard_at: Instant,
}

/// Some bytes of a file.
pub struct Part<'a> {
    /// How many come before them.
    pub offset: usize,
    /// The bytes.
    pub contents: &'a [u8],
    /// How many the file has.
    pub file_bytes: usize,
}

impl Uploads {
    /// Gives the file once it is whole.
    fn add(&self, file: (RunKey, FileName), part: Part, most_bytes: usize) -> Result<Option<Vec<u8>>, Refusal> {
        let mut uploads = self.0.lock();
        let mut contents = uploads.remove(&file).filter(|_| part.offset > 0).map(|it| it.contents).unwrap_or_default();
        uploads.retain(|_, upload| upload.heard_at.elapsed() < UPLOAD_SILENCE);
        let awaited_bytes = uploads.values().fold(0, |sum, upload| upload.bytes.saturating_add(sum));
        if contents.len() != part.offset || (part.offset == 0 && awaited_bytes > most_bytes) {
            return Err(Refusal::Unavailable(
                "this worker has had no room for the file; send it again from its start".into(),
            ));
        }
        contents.extend_from_slice(part.contents);
        if contents.len() >= part.file_bytes {
            return Ok(Some(contents));
        }
        uploads.insert(file, Upload { contents, bytes: part.file_bytes, heard_at: Instant::now() });
        Ok(None)
    }
}

impl Worker {
    /// Stops all deliveries, and takes over the revocations. The cluster must be new, or be restored from the same one.
    pub async fn begin_restore(&self, ClusterFacts { cluster, revoked }: ClusterFacts) -> Result<(), Refusal> {
        let first_run = self.parts.registry.page("", 1).await.map_err(unavailable)?;
        let is_resumed = self.restoration().await?.is_some_and(|earlier| earlier.original == cluster);
        if cluster == self.identity()? || !(is_resumed || first_run.is_empty()) {
            return Err(Refusal::Invalid(
                "this cluster has been used; start a new one, on empty folders, and restore into that".into(),
            ));
        }
        self.set_restoration(Restoration { original: cluster, may_deliver: false }).await?;
        for (name, up_to_ms) in revoked {
            self.revoke(&name, up_to_ms).await?;
        }
        Ok(())
    }

    /// Returns from a file's last part once that is durable.
    pub async fn restore_file(&self, run: RunKey, name: FileName, part: Part<'_>) -> Result<(), Refusal> {
        require_valid(&run)?;
        let most_bytes = self.parts.executors.memory.budget_bytes / UPLOADS_DIVISOR;
        let Some(contents) = self.uploads.add((run.clone(), name), part, most_bytes as usize)? else { return Ok(()) };
        if baton_host::in_place(contents.len(), || Digest::of(&contents)) != name.digest {
            return Err(Refusal::Invalid(format!("the file {name} does not match its name")));
        }
        // The number of its copies goes by the number of machines.
        self.parts.fleet.refresh().await.map_err(unavailable)?;
        self.parts.store.put(&run, name, contents.into()).await.map_err(|error| Refusal::Unavailable(error.to_string()))
    }

    /// Adds a run whose files have been restored. One that was added before stays as it is, and this gives `false` if that is deleted.
    pub async fn restore_run(&self, record: RunRecord) -> Result<bool, Refusal> {
        let (parts, record) = (&self.parts, record.restored());
        require_valid(&record.run)?;
        self.restoration().await?.ok_or_else(not_restored)?;
        let (run, id) = (&record.run, &record.run.id);
        loop {
            let entry = parts.registry.get(id).await.map_err(unavailable)?;
            if let Some(found) = &entry.record {
                if found.facts.submission != record.facts.submission {
                    return Err(Refusal::Invalid(format!("another run has had the id {id} in this cluster")));
                } else if found.wants_coordinator() {
                    consider(&parts.coordinator, id);
                }
                return parts.registry.confirm(found).await.map(|()| !found.is_deleted()).map_err(unavailable);
            }
            let lacking =
                |missing| Refusal::Unavailable(format!("a file of run {id} has not been restored: {missing}"));
            let submission = parts.store.get(run, record.submission_file()).await.map_err(lacking)?;
            parts.stored_submissions.save(&record, &submission).await.map_err(Refusal::Unavailable)?;
            self.check_permission().await?;
            parts.registry.create(&entry, record.clone(), &submission).await.map_err(unavailable)?;
        }
    }

    /// Lets a restored cluster deliver to databases.
    pub async fn allow_delivery(&self) -> Result<(), Refusal> {
        let restoration = self.restoration().await?.ok_or_else(not_restored)?;
        self.set_restoration(Restoration { may_deliver: true, ..restoration }).await
    }

    /// `None` unless this cluster was restored from a backup.
    pub async fn restoration(&self) -> Result<Option<Restoration>, Refusal> {
        let Some(entry) = self.parts.registry.catalog.get(RESTORED).await.map_err(unavailable)? else {
            return Ok(None);
        };
        serde_json::from_slice(&entry.value)
            .map_err(|error| Refusal::Unavailable(format!("cannot read `{RESTORED}`: {error}")))
    }

    /// See [`RunRecord::restored_at`].
    pub async fn restored_at(&self, id: &str) -> Result<Option<Version>, Refusal> {
        Ok(self.parts.registry.get(id).await.map_err(unavailable)?.live().and_then(|record| record.restored_at))
    }

    async fn set_restoration(&self, restoration: Restoration) -> Result<(), Refusal> {
        let value = serde_json::to_vec(&restoration).expect("it is plain data");
        self.parts.registry.catalog.put(RESTORED, value.into()).await.map_err(unavailable)
    }
}

fn require_valid(run: &RunKey) -> Result<(), Refusal> {
    if is_valid_id(&run.id) { Ok(()) } else { Err(Refusal::Invalid(ID_RULE.into())) }
}

fn not_restored() -> Refusal {
    Refusal::Invalid("this cluster has not been restored from a backup".into())
}
