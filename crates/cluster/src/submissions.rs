//! Where submissions are kept. One cannot be made again. A small one is in the catalog, with spare copies on two machines,
//! beside the run's checkpoint. A large one is an [irreplaceable](baton_protocol::checkpoint::FileName::irreplaceable) file of
//! its run, and the catalog has only its digest.

use std::sync::Arc;

use baton_catalog::{Catalog, Unavailable};
use baton_protocol::{Digest, copies::DURABLE_COPIES, record::RunRecord};
use baton_store::Store;
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join, select_ok},
};

use crate::{Fleet, leftovers, machines, pieces, room::Room};

pub(crate) const PREFIX: &str = "submissions/";
/// No run keeps more than this in the catalog, beside its record.
const MOST_SMALL_BYTES: usize = 64 << 10;

/// The submissions in the catalog, in their encoded form.
pub struct SubmissionStore {
    catalog: Arc<dyn Catalog>,
    store: Store,
    fleet: Arc<Fleet>,
    room: Arc<Room>,
}

impl SubmissionStore {
    pub(crate) fn new(catalog: Arc<dyn Catalog>, store: Store, fleet: Arc<Fleet>, room: Arc<Room>) -> Self {
        Self { catalog, store, fleet, room }
    }

    /// Writes a submission for the record that is about to name it. The spare
    /// copies come before the record, as the record's witnesses may bring it back to a catalog that has lost the rest.
    pub async fn save(&self, record: &RunRecord, bytes: &Bytes) -> Result<(), String> {
        self.room.check().await.map_err(|error| error.to_string())?;
        if bytes.len() > MOST_SMALL_BYTES {
            // The number of its copies goes by the number of machines.
            self.fleet.refresh().await.map_err(|error| error.to_string())?;
            let saved = self.store.put(&record.run, record.large_submission_file(), bytes.clone()).await;
            return saved.map_err(|error| format!("too few workers to keep the submission: {error}"));
        }
        let digest = record.facts.submission;
        let (run, file) = (&record.run, record.submission_file());
        // A second machine may just have joined.
        if machines(self.fleet.known().iter().filter(|member| !member.gone)) < DURABLE_COPIES {
            self.fleet.refresh().await.map_err(|error| error.to_string())?;
        }
        let spare = self.store.put(run, file, bytes.clone());
        let (written, spare) = join(self.write(digest, bytes), spare).await;
        written.map_err(|error| error.to_string())?;
        if spare.is_err() {
            let _ = self.remove(digest).await;
            return Err("too few workers: two machines must have a submission on disk before it is accepted".into());
        }
        Ok(())
    }

    /// The run's submission, from the catalog or else from a spare copy; or why neither has it.
    pub async fn load(&self, record: &RunRecord) -> Result<Bytes, String> {
        let digest = record.facts.submission;
        if let Some(bytes) = self.read(digest).await.map_err(|error| error.to_string())? {
            return Ok(bytes);
        }
        let files = [record.submission_file(), record.large_submission_file()];
        match select_ok(files.map(|file| self.store.get(&record.run, file).boxed())).await {
            Ok((bytes, _)) => Ok(bytes),
            Err(missing) => Err(format!("no worker in reach has a copy of the submission ({missing})")),
        }
    }

    /// Its encoded form, if the catalog has all of it.
    pub async fn read(&self, digest: Digest) -> Result<Option<Bytes>, Unavailable> {
        let bytes = match self.catalog.get(&key(digest)).await? {
            Some(whole) => whole.value,
            None => pieces::read(&*self.catalog, digest).await?,
        };
        Ok(Some(bytes).filter(|bytes| Digest::of(bytes) == digest))
    }

    /// Sees to it that the catalog has the submission if it is small, and that no removal which is under way can take it.
    /// Gives `false` if that needs a spare copy, and none can be read just now.
    pub async fn restore(&self, record: &RunRecord) -> Result<bool, Unavailable> {
        let digest = record.facts.submission;
        leftovers::fence(&*self.catalog, digest).await?;
        if self.catalog.get(&key(digest)).await?.is_some() {
            return Ok(true);
        }
        let Ok(spare) = self.store.get(&record.run, record.submission_file()).await else { return Ok(false) };
        if spare.len() <= MOST_SMALL_BYTES {
            return self.write(digest, &spare).await.map(|()| true);
        }
        // Disk format 8 had spare copies of large ones too.
        Ok(self.store.put(&record.run, record.large_submission_file(), spare).await.is_ok())
    }

    /// Removes it from the catalog. The spare copies go with the run's other files.
    pub async fn remove(&self, digest: Digest) -> Result<(), Unavailable> {
        self.catalog.remove(&key(digest)).await?;
        pieces::remove(&*self.catalog, digest).await
    }

    async fn write(&self, digest: Digest, bytes: &Bytes) -> Result<(), Unavailable> {
        self.catalog.swap(&key(digest), None, bytes.clone()).await.map(drop)
    }
}

fn key(digest: Digest) -> String {
    format!("{PREFIX}{digest}")
}
