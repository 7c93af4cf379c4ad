//! The runs' records in the catalog.
//!
//! A catalog that lost most of its disks may come back older than it was. So a worker remembers the newest record that
//! it has seen of each run, and a few **witnesses** of each run keep it on disk. Whoever reads something older from the
//! catalog writes the newer back, and never hands the older on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use baton_catalog::{Catalog, Revision, Unavailable};
use baton_host::Host;
use baton_protocol::{
    Digest,
    checkpoint::{RunKey, is_valid_id},
    codec,
    copies::{Copies, Member, keepers},
    record::RunRecord,
};
use baton_store::Shelves;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::Fleet;
use crate::{
    message::{Reply, Request},
    shared::Shared,
};

const PREFIX: &str = "runs/";
const FOLDER: &str = "records-1";
const WITNESS_PATIENCE: Duration = Duration::from_millis(500);
/// The pause between two rounds of writing records to disk, so that a busy run costs few fsyncs.
const FLUSH_GAP: Duration = Duration::from_millis(100);

/// What the catalog has under one id.
#[derive(Clone, Debug, Default)]
pub(crate) struct Entry {
    pub record: Option<RunRecord>,
    revision: Option<Revision>,
}

impl Entry {
    /// The record, unless the run is deleted.
    pub fn live(&self) -> Option<&RunRecord> {
        self.record.as_ref().filter(|record| !record.deleted)
    }
}

pub(crate) struct Registry {
    host: Host,
    catalog: Arc<dyn Catalog>,
    fleet: Arc<Fleet>,
    seen: Shared<BTreeMap<String, RunRecord>>,
    /// The runs whose witnesses have been asked since the catalog last failed to answer.
    consulted: Mutex<BTreeSet<String>>,
    unwritten: Shared<BTreeSet<String>>,
    has_read_disk: Shared<bool>,
}

impl Registry {
    pub fn new(host: Host, catalog: Arc<dyn Catalog>, fleet: Arc<Fleet>) -> Self {
        let (seen, consulted, unwritten, has_read_disk) = Default::default();
        Self { host, catalog, fleet, seen, consulted, unwritten, has_read_disk }
    }

    /// A linearizable read.
    pub async fn get(&self, id: &str) -> Result<Entry, Unavailable> {
        let is_consulted = self.consulted.lock().contains(id);
        if !is_consulted {
            self.checked(self.fleet.refresh().await)?;
            if self.consult(id).await.is_some() {
                self.consulted.lock().insert(id.into());
            }
        }
        loop {
            // Only what was seen before the read began proves anything about the catalog.
            let seen = self.recall(id).await;
            let found = self.checked(self.catalog.get(&format!("{PREFIX}{id}")).await)?;
            let record = found.as_ref().map(parse).transpose()?;
            let entry = Entry { record, revision: found.map(|found| found.revision) };
            let Some(newer) = seen.filter(|seen| is_behind(entry.record.as_ref(), seen)) else {
                entry.record.iter().for_each(|record| self.see(record.clone()));
                return Ok(entry);
            };
            tracing::warn!(run = id, "the catalog has gone back in time; bringing it forward");
            self.swap(&entry, newer.brought_forward(entry.record.as_ref())).await?;
        }
    }

    /// All records, those of deleted runs too.
    pub async fn list(&self) -> Result<Vec<RunRecord>, Unavailable> {
        self.has_read_disk.until(|has| *has).await;
        let seen = self.seen.peek(Clone::clone);
        let found = self.checked(self.catalog.list(PREFIX).await)?;
        let by_id = |record: RunRecord| (record.run.id.clone(), record);
        let mut records: BTreeMap<_, _> = found.iter().filter_map(|found| parse(found).ok()).map(by_id).collect();
        for (id, seen) in &seen {
            if is_behind(records.get(id), seen) {
                records.extend(self.get(id).await?.record.map(by_id));
            }
        }
        records.values().for_each(|record| self.see(record.clone()));
        Ok(records.into_values().collect())
    }

    /// Replaces what `entry` holds, unless someone else has written since it was read.
    pub async fn swap(&self, entry: &Entry, mut record: RunRecord) -> Result<Option<Entry>, Unavailable> {
        record.sequence += 1;
        let value = serde_json::to_vec(&record).expect("a record is plain data");
        let written = self.catalog.swap(&format!("{PREFIX}{}", record.run.id), entry.revision, value.into()).await;
        let Some(revision) = self.checked(written)? else { return Ok(None) };
        // A write that only shows the lead to be alive is not worth an fsync.
        if entry.record.as_ref().is_some_and(|old| RunRecord { sequence: record.sequence, ..old.clone() } == record) {
            self.see(record.clone());
        } else {
            self.keep(record.clone());
            let (fleet, witnesses) = (self.fleet.clone(), self.witnesses(&record.run.id));
            let request = Request::Witness(Box::new(record.clone()));
            self.host.spawn(async move { drop(join_all(witnesses.iter().map(|to| fleet.call(to, &request))).await) });
        }
        Ok(Some(Entry { record: Some(record), revision: Some(revision) }))
    }

    /// The newest record that this worker has seen. It may be out of date.
    pub async fn recall(&self, id: &str) -> Option<RunRecord> {
        self.has_read_disk.until(|has| *has).await;
        self.seen.peek(|seen| seen.get(id).cloned())
    }

    /// The newest record that this worker or the run's witnesses have seen.
    pub async fn consult(&self, id: &str) -> Option<RunRecord> {
        let request = Request::Recall(id.into());
        let ask = async |witness: Member| {
            if let Ok(Ok(Reply::Record(Some(record)))) =
                timeout(WITNESS_PATIENCE, self.fleet.call(&witness, &request)).await
            {
                self.see(*record);
            }
        };
        join_all(self.witnesses(id).into_iter().map(ask).collect::<Vec<_>>()).await;
        self.recall(id).await
    }

    /// Waits until this worker has seen a later write than the one with this sequence number.
    pub async fn watch(&self, id: &str, sequence: u64) {
        self.seen.until(|seen| seen.get(id).is_some_and(|record| record.sequence > sequence)).await;
    }

    /// Acts as a witness of `record`, which was read from the catalog or written to it.
    pub fn keep(&self, record: RunRecord) {
        if is_valid_id(&record.run.id) {
            let id = record.run.id.clone();
            self.see(record);
            self.unwritten.update(|unwritten| unwritten.insert(id));
        }
    }

    /// Reads the records on disk, and from then on writes those that are to be kept.
    pub async fn keep_on_disk(&self) {
        let disk = &self.host.disk;
        for path in disk.list(FOLDER).await.unwrap_or_default() {
            let sealed = disk.read(&path).await.ok().and_then(|file| codec::decode::<(Digest, Bytes)>(&file).ok());
            let whole = sealed.filter(|(digest, bytes)| Digest::of(bytes) == *digest);
            whole.and_then(|(_, bytes)| codec::decode(&bytes).ok()).into_iter().for_each(|record| self.see(record));
        }
        self.has_read_disk.update(|has| *has = true);
        loop {
            for id in self.unwritten.wait(|ids| (!ids.is_empty()).then(|| std::mem::take(ids))).await {
                let bytes = self.seen.peek(|seen| codec::encode(&seen[&id]));
                let (path, sealed) = (format!("{FOLDER}/{id}"), codec::encode(&(Digest::of(&bytes), &bytes)));
                if let Err(error) = async { disk.write(&path, sealed).await.and(disk.sync(&path).await) }.await {
                    tracing::warn!(run = id, %error, "cannot keep a copy of the run's record");
                }
            }
            sleep(FLUSH_GAP).await;
        }
    }

    fn see(&self, record: RunRecord) {
        if self.seen.peek(|seen| is_behind(seen.get(&record.run.id), &record)) {
            self.seen.update(|seen| {
                let newest = seen.entry(record.run.id.clone()).or_insert_with(|| record.clone());
                *newest = std::cmp::max_by_key(newest.clone(), record, RunRecord::age);
            });
        }
    }

    /// The workers that keep the run's checkpoint, if they are in reach.
    fn witnesses(&self, id: &str) -> Vec<Member> {
        let members = self.fleet.known();
        let mut order = keepers(&members, &RunKey { id: id.into(), generation: 0 }, 0);
        order.sort_by_cached_key(|member| self.fleet.is_suspect(member));
        let mut copies = Copies::new(order);
        std::iter::from_fn(|| copies.poll().cloned()).collect()
    }

    fn checked<T>(&self, outcome: Result<T, Unavailable>) -> Result<T, Unavailable> {
        outcome.inspect_err(|_| self.consulted.lock().clear())
    }
}

fn is_behind(record: Option<&RunRecord>, other: &RunRecord) -> bool {
    record.is_none_or(|record| record.age() < other.age())
}

fn parse(entry: &baton_catalog::Entry) -> Result<RunRecord, Unavailable> {
    let unreadable = |error| Unavailable(format!("{} was written by another release of Baton ({error})", entry.key));
    serde_json::from_slice(&entry.value).map_err(unreadable)
}
