//! Where submissions are kept. One cannot be made again, so it is in the catalog, with spare copies on two
//! machines, beside the run's checkpoint.

use std::sync::Arc;

use baton_catalog::{Catalog, Unavailable};
use baton_protocol::{Digest, copies::DURABLE_COPIES, record::RunRecord};
use baton_store::Store;
use bytes::Bytes;
use futures::future::join;

use crate::{Fleet, leftovers, machines, pieces, room::Room};

pub(crate) const PREFIX: &str = "submissions/";
/// A value in the catalog is at most 1 MiB, and the list of a large input's files is more. Those go in [`pieces`].
const MOST_WHOLE_BYTES: usize = 512 << 10;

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
        let digest = record.facts.submission;
        let (run, file) = (&record.run, record.submission_file());
        // A second machine may just have joined.
        if machines(self.fleet.known().iter().filter(|member| !member.gone)) < DURABLE_COPIES {
            self.fleet.refresh().await.map_err(|error| error.to_string())?;
        }
        let spare = self.store.put(run, file, bytes.clone());
        let (written, spare) = join(self.write_while_it_fits(digest, bytes), spare).await;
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
        let bytes = match self.read(digest).await.map_err(|error| error.to_string())? {
            Some(bytes) => Some(bytes),
            None => self.store.get(&record.run, record.submission_file()).await.ok(),
        };
        bytes.ok_or_else(|| "the catalog has lost the submission, and no worker in reach has a copy".into())
    }

    /// Its encoded form, if the catalog has all of it.
    pub async fn read(&self, digest: Digest) -> Result<Option<Bytes>, Unavailable> {
        let bytes = match self.catalog.get(&key(digest)).await? {
            Some(whole) => whole.value,
            None => pieces::read(&*self.catalog, digest).await?,
        };
        Ok(Some(bytes).filter(|bytes| Digest::of(bytes) == digest))
    }

    /// Sees to it that the catalog has all of the submission, and that no removal which is under way can take any of it.
    /// Gives `false` if that needs a spare copy, and none can be read just now.
    pub async fn restore(&self, record: &RunRecord) -> Result<bool, Unavailable> {
        let digest = record.facts.submission;
        leftovers::fence(&*self.catalog, digest).await?;
        if self.catalog.get(&key(digest)).await?.is_some() {
            return Ok(true);
        }
        // Even if all pieces are there: an earlier attempt may have written their list, and stopped before it renewed them.
        let Ok(spare) = self.store.get(&record.run, record.submission_file()).await else { return Ok(false) };
        self.write(digest, &spare).await.map(|()| true)
    }

    /// Removes it from the catalog. The spare copies go with the run's other files.
    pub async fn remove(&self, digest: Digest) -> Result<(), Unavailable> {
        self.catalog.remove(&key(digest)).await?;
        pieces::remove(&*self.catalog, digest).await
    }

    async fn write_while_it_fits(&self, digest: Digest, bytes: &Bytes) -> Result<(), Unavailable> {
        let refusal = tokio::select! {
            biased;
            written = self.write(digest, bytes) => return written,
            refusal = self.room.until_full() => refusal,
        };
        let _ = self.remove(digest).await;
        Err(refusal)
    }

    async fn write(&self, digest: Digest, bytes: &Bytes) -> Result<(), Unavailable> {
        match bytes.len() {
            ..=MOST_WHOLE_BYTES => self.catalog.swap(&key(digest), None, bytes.clone()).await.map(drop),
            _ => pieces::write(&*self.catalog, digest, bytes).await,
        }
    }
}

fn key(digest: Digest) -> String {
    format!("{PREFIX}{digest}")
}
