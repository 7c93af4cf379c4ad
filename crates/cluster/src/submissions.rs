//! Where submissions are kept. One cannot be made again. A small one is a mirrored key, which is written together with the run's
//! record. A large one, or one with values of rows, is an
//! [irreplaceable](baton_protocol::checkpoint::FileName::irreplaceable) file of its run. The catalog has a small one with values too, but
//! encrypted, so that its run can be computed again when every worker has lost its disk. Each of those two is made again from the other.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use baton_catalog::{Range, Unavailable};
use baton_protocol::{Digest, record::RunRecord};
use baton_store::{LocalStore, Store};
use bytes::Bytes;
use futures::{FutureExt, future::select_ok};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    cluster::Cluster,
    pieces,
    registry::{MOST_SUBMISSION_BYTES, Registry, submission_key},
    room::Room,
};

const REMEMBERED_AS_LARGE: usize = 4096;
const RUNS_IN_A_PAGE: usize = 128;
const RETRY: Duration = Duration::from_secs(1);

/// The submissions, in their encoded form.
pub struct SubmissionStore {
    registry: Arc<Registry>,
    store: Store,
    room: Arc<Room>,
    /// Those that were found too large for every machine to have, so that they are not read again for that.
    large: Mutex<BTreeSet<Digest>>,
}

impl SubmissionStore {
    pub(crate) fn new(registry: Arc<Registry>, store: Store, room: Arc<Room>) -> Self {
        Self { registry, store, room, large: Mutex::default() }
    }

    /// Gives what [`Registry::create`] is then to write to the catalog, which may be nothing.
    pub async fn save(&self, record: &RunRecord, bytes: &Bytes, has_values: bool) -> Result<Bytes, String> {
        let fleet = &self.registry.fleet;
        self.room.check().await.map_err(|error| error.to_string())?;
        if has_values || bytes.len() > MOST_SUBMISSION_BYTES {
            // The number of its copies goes by the number of machines.
            fleet.refresh().await.map_err(|error| error.to_string())?;
            let saved = self.store.put(&record.run, record.large_submission_file(), bytes.clone()).await;
            saved.map_err(|error| format!("too few workers to keep the submission: {error}"))?;
            // As with the catalog's mirrors, whichever machines survive can then go on.
            if bytes.len() <= MOST_SUBMISSION_BYTES && record.is_listed() {
                self.store.offer_to_all(&record.run, record.large_submission_file(), bytes.clone());
                return Ok(fleet.host.cipher.encrypt(&submission_key(record.facts.submission), bytes).into());
            }
            return Ok(Bytes::new());
        } else if fleet.is_alone() && !fleet.reaches_another().await {
            // Or else the run would begin when machines return, long after its client was refused.
            return Err("too few workers: two machines must have a submission on disk before it is accepted".into());
        }
        Ok(bytes.clone())
    }

    /// This worker's part in keeping a small submission on every machine, given that it has the file.
    pub(crate) async fn keep_everywhere(&self, record: &RunRecord, is_wanted: impl Future<Output = bool> + Send) {
        let (run, file) = (&record.run, record.large_submission_file());
        if !record.is_listed() || self.large.lock().contains(&file.digest) {
            return;
        }
        let is_wanted = async {
            let Ok(bytes) = self.store.get(run, file).await else { return false };
            if bytes.len() <= MOST_SUBMISSION_BYTES {
                return is_wanted.await;
            }
            let mut large = self.large.lock();
            if large.len() == REMEMBERED_AS_LARGE {
                large.clear();
            }
            large.insert(file.digest);
            false
        };
        self.store.pass_on(run, file, &self.registry.fleet.me.machine, is_wanted.boxed().shared()).await;
    }

    /// Repairs the runs whose ids come `after` this one, which follows the progress. Only the first member in reach does so.
    async fn repair_rest(&self, local_store: &LocalStore, after: &mut String) -> Result<(), Unavailable> {
        let mut page = self.registry.page(after, 1).await?;
        if page.is_empty() || !self.is_first_in_reach().await? {
            return Ok(());
        }
        while !page.is_empty() {
            for record in page {
                if record.is_listed() {
                    self.repair(local_store, &record).await?;
                }
                *after = record.run.id;
            }
            page = self.registry.page(after, RUNS_IN_A_PAGE).await?;
        }
        Ok(())
    }

    async fn is_first_in_reach(&self) -> Result<bool, Unavailable> {
        let fleet = &self.registry.fleet;
        let members = fleet.refresh().await?;
        for member in Vec::from_iter(members.iter().filter(|it| !it.gone && !it.draining)) {
            if member.name == fleet.me.name || fleet.is_available(member).await {
                return Ok(member.name == fleet.me.name);
            }
        }
        Ok(false)
    }

    async fn repair(&self, local_store: &LocalStore, record: &RunRecord) -> Result<(), Unavailable> {
        let (catalog, cipher) = (&self.registry.catalog, &self.registry.fleet.host.cipher);
        let (run, file, key) = (&record.run, record.large_submission_file(), submission_key(record.facts.submission));
        let Some(encrypted) = catalog.get(&key).await?.filter(|it| Digest::of(&it.value) != file.digest) else {
            return Ok(());
        };
        match cipher.decrypt(&key, &encrypted.value) {
            Some(_) if local_store.get(run, &file).await.is_some() => {}
            Some(bytes) => {
                let put = self.store.put_somewhere(run, file, bytes.into(), Duration::ZERO).await;
                put.map_err(|error| Unavailable(error.to_string()))?;
            }
            None => {
                if let Ok(bytes) = self.store.get(run, file).await {
                    catalog.swap(&key, Some(encrypted.revision), cipher.encrypt(&key, &bytes).into()).await?;
                }
            }
        }
        Ok(())
    }

    /// The run's submission, or why it cannot be had.
    pub async fn load(&self, record: &RunRecord) -> Result<Bytes, String> {
        if let Some(bytes) = self.read(record.facts.submission).await.map_err(|error| error.to_string())? {
            return Ok(bytes);
        }
        let files = [record.submission_file(), record.large_submission_file()];
        match select_ok(files.map(|file| self.store.get(&record.run, file).boxed())).await {
            Ok((bytes, _)) => Ok(bytes),
            Err(missing) => Err(format!("no worker in reach has a copy of the submission ({missing})")),
        }
    }

    /// The submission, if the catalog has it.
    pub async fn read(&self, digest: Digest) -> Result<Option<Bytes>, Unavailable> {
        let key = submission_key(digest);
        let (_, mut slots) = self.registry.gate.read_slots(&[Range::key(&key)]).await?;
        let bytes = match slots.pop_first().and_then(|(_, slot)| slot.newest.or(slot.confirmed)) {
            Some(whole) => self.registry.fleet.host.cipher.decrypt(&key, &whole).map_or(whole, Bytes::from),
            None => pieces::read(&*self.registry.fleet.catalog, digest).await?,
        };
        Ok(Some(bytes).filter(|bytes| Digest::of(bytes) == digest))
    }

    /// Removes what disk format 8 has left in the catalog for a deleted run.
    pub async fn remove(&self, digest: Digest) -> Result<(), Unavailable> {
        pieces::remove(&*self.registry.fleet.catalog, digest).await
    }
}

/// Writes the files again that all disks have lost, and encrypts anew what a former authority's key has encrypted. Neither comes
/// about without a restart of every worker, so once at the start is enough.
pub(crate) async fn repair_at_start(cluster: Arc<Cluster>) {
    cluster.membership.until_joined().await;
    let mut after = String::new();
    while cluster.submissions.repair_rest(&cluster.local_store, &mut after).await.is_err() {
        sleep(RETRY).await;
    }
    if !after.is_empty() {
        tracing::info!("the copies of the submissions have been checked");
    }
}
