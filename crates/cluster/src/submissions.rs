//! Where submissions are kept. One cannot be made again. A small one is a mirrored key, which is written together with the run's
//! record. A large one is an [irreplaceable](baton_protocol::checkpoint::FileName::irreplaceable) file of its run.

use std::sync::Arc;

use baton_catalog::{Range, Unavailable};
use baton_protocol::{
    Digest,
    reasons::{Code, Reason},
    record::RunRecord,
};
use baton_store::Store;
use bytes::Bytes;
use futures::{
    FutureExt,
    future::{join, select_ok},
};

use crate::{
    pieces,
    registry::{MOST_SUBMISSION_BYTES, Registry, submission_key},
    room::Room,
};

/// The submissions, in their encoded form.
pub struct SubmissionStore {
    registry: Arc<Registry>,
    store: Store,
    room: Arc<Room>,
}

impl SubmissionStore {
    pub(crate) fn new(registry: Arc<Registry>, store: Store, room: Arc<Room>) -> Self {
        Self { registry, store, room }
    }

    /// Gives what [`Registry::create`] is then to write to the catalog, which may be nothing.
    pub async fn save(&self, record: &RunRecord, bytes: &Bytes) -> Result<Bytes, String> {
        let fleet = &self.registry.fleet;
        let is_large = bytes.len() > MOST_SUBMISSION_BYTES;
        // The number of its copies goes by the number of machines.
        let refresh = async { if is_large { fleet.refresh().await.map(drop) } else { Ok(()) } };
        let (room, refreshed) = join(self.room.check(), refresh).await;
        room.and(refreshed).map_err(|error| error.to_string())?;
        if is_large {
            let saved = self.store.put(&record.run, record.large_submission_file(), bytes.clone()).await;
            saved.map_err(|error| format!("too few workers to keep the submission: {error}"))?;
            return Ok(Bytes::new());
        } else if fleet.is_alone() && !fleet.reaches_another().await {
            // Or else the run would begin when machines return, long after its client was refused.
            return Err("too few workers: two machines must have a submission on disk before it is accepted".into());
        }
        Ok(bytes.clone())
    }

    /// The run's submission, or why it cannot be had.
    pub async fn load(&self, record: &RunRecord) -> Result<Bytes, Reason> {
        if let Some(bytes) = self.read(record.facts.submission).await.map_err(|error| error.reason())? {
            return Ok(bytes);
        }
        let files = [record.submission_file(), record.large_submission_file()];
        match select_ok(files.map(|file| self.store.get(&record.run, file).boxed())).await {
            Ok((bytes, _)) => Ok(bytes),
            Err(missing) => Err(Reason::new(
                Code::SubmissionOutOfReach,
                format!("no worker in reach has a copy of the submission ({missing})"),
            )),
        }
    }

    /// The submission, if the catalog has it.
    pub async fn read(&self, digest: Digest) -> Result<Option<Bytes>, Unavailable> {
        let key = submission_key(digest);
        let (_, mut slots) = self.registry.gate.read_slots(&[Range::key(&key)]).await?;
        let bytes = match slots.pop_first().and_then(|(_, slot)| slot.newest.or(slot.confirmed)) {
            // Releases before 0.2 encrypted some here, and kept those as files too.
            Some(whole) => self.registry.fleet.host.cipher.decrypt(key.as_bytes(), &whole).map_or(whole, Bytes::from),
            None => pieces::read(&*self.registry.fleet.catalog, digest).await?,
        };
        Ok(Some(bytes).filter(|bytes| Digest::of(bytes) == digest))
    }

    /// Removes what disk format 8 has left in the catalog for a deleted run.
    pub async fn remove(&self, digest: Digest) -> Result<(), Unavailable> {
        pieces::remove(&*self.registry.fleet.catalog, digest).await
    }
}
