//! The runs' records in the catalog.
//!
//! A catalog that lost most of its disks may come back older than it was. Whoever reads something older from it than a
//! [`Witness`] remembers writes the newer back, and never hands the older on. But a run that the catalog lacks,
//! and that its [`Horizon`] has passed, was deleted, and is forgotten.

use std::{collections::BTreeMap, sync::Arc};

use baton_catalog::{Catalog, Revision, Unavailable};
use baton_host::Host;
use baton_protocol::{copies::DURABLE_COPIES, horizon::Horizon, record::RunRecord};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::{
    Fleet, Witness,
    amnesia::Amnesia,
    chronicle::Chronicle,
    horizon::StoredHorizon,
    witness::{is_behind, is_news},
};

const PREFIX: &str = "runs/";
/// So that a patrol is not kept from its other work for long.
const MAX_SWEPT: usize = 256;
const RESTORED_AT_ONCE: usize = 16;

/// What the catalog has under one id.
#[derive(Clone, Debug, Default)]
pub(crate) struct Entry {
    pub record: Option<RunRecord>,
    revision: Option<Revision>,
}

impl Entry {
    /// The record, unless the run is deleted.
    pub fn live(&self) -> Option<&RunRecord> {
        self.record.as_ref().filter(|record| !record.is_deleted())
    }

    /// How many orders the id has had, as far as the catalog knows.
    pub fn orders(&self) -> u64 {
        self.record.as_ref().map_or(0, |record| record.orders)
    }
}

pub(crate) struct Registry {
    pub chronicle: Chronicle,
    host: Host,
    catalog: Arc<dyn Catalog>,
    fleet: Arc<Fleet>,
    witness: Arc<Witness>,
    pub amnesia: Amnesia,
    pub horizon: StoredHorizon,
    /// The runs whose witnesses have been asked since the catalog last failed to answer, and in which of its eras.
    consulted: Mutex<BTreeMap<String, u64>>,
}

impl Registry {
    pub fn new(host: Host, catalog: Arc<dyn Catalog>, fleet: Arc<Fleet>, witness: Arc<Witness>) -> Self {
        Self {
            chronicle: Chronicle::default(),
            amnesia: Amnesia::new(host.clone(), fleet.clone()),
            horizon: StoredHorizon::new(catalog.clone()),
            host,
            catalog,
            fleet,
            witness,
            consulted: Mutex::default(),
        }
    }

    /// A linearizable read.
    pub async fn get(&self, id: &str) -> Result<Entry, Unavailable> {
        loop {
            let (era, was_consulted) = (self.catalog.era(), self.is_consulted(id));
            if !was_consulted {
                self.consult(id, era).await?;
            }
            // Only what was seen before the read began proves anything about the catalog.
            let seen = self.witness.recall(id).await;
            let found = self.checked(self.catalog.get(&format!("{PREFIX}{id}")).await)?;
            let horizon =
                if found.is_none() && seen.is_some() { self.read_horizon().await? } else { Horizon::default() };
            if self.catalog.era() != era {
                continue;
            }
            if seen.as_ref().is_some_and(|seen| horizon.has_passed(&seen.run)) {
                self.forget(id, &horizon).await;
                return Ok(Entry::default());
            }
            let record = found.as_ref().map(parse).transpose()?;
            let entry = Entry { record, revision: found.map(|found| found.revision) };
            let Some(newer) = seen.filter(|seen| is_behind(entry.record.as_ref(), seen)) else {
                entry.record.iter().for_each(|record| self.witness.see(record.clone()));
                // "There is no such run" must not be taken back either.
                if let Some(tombstone) = entry.record.as_ref().filter(|record| record.is_deleted()) {
                    self.witness.vouch(tombstone).await;
                }
                return Ok(entry);
            };
            if was_consulted {
                // What this worker remembers may be old too.
                self.consulted.lock().remove(id);
                continue;
            }
            tracing::warn!(run = id, "the catalog has gone back in time; bringing it forward");
            self.swap(&entry, newer.brought_forward(entry.record.as_ref())).await?;
        }
    }

    /// The same, before a user's order. A version that only one witness has heard of may still come to light, and would
    /// then seem to have been saved after a pause or a cancel. So this makes do without none of them.
    pub async fn get_for_order(&self, id: &str) -> Result<Entry, Unavailable> {
        let entry = self.get(id).await?;
        if !self.amnesia.has_just_returned() {
            return Ok(entry);
        }
        self.await_witnesses(id, 0).await?;
        self.witness.consult(id).await;
        self.get(id).await
    }

    async fn consult(&self, id: &str, era: u64) -> Result<(), Unavailable> {
        self.amnesia.check().await?;
        self.checked(self.fleet.refresh().await)?;
        // One of the others then has what was vouched for.
        self.await_witnesses(id, DURABLE_COPIES - 1).await?;
        if self.witness.consult(id).await.is_some() {
            self.consulted.lock().insert(id.into(), era);
        }
        Ok(())
    }

    /// Fails if this worker has just returned, and more than so many of the run's witnesses have not.
    async fn await_witnesses(&self, id: &str, most_absent: usize) -> Result<(), Unavailable> {
        if self.amnesia.has_just_returned() && self.witness.count_absent(id).await > most_absent {
            return Err(Unavailable("it may be out of date, and the workers that could tell are not back yet".into()));
        }
        Ok(())
    }

    /// All records, those of deleted runs too.
    pub async fn list(&self) -> Result<Vec<RunRecord>, Unavailable> {
        self.amnesia.check().await?;
        let (era, seen) = (self.catalog.era(), self.witness.recall_all().await);
        let found = self.checked(self.catalog.list(PREFIX).await)?;
        let is_listed = |id: &str| found.binary_search_by_key(&id, |found| &found.key[PREFIX.len()..]).is_ok();
        let by_id = |record: RunRecord| (record.run.id.clone(), record);
        let mut records: BTreeMap<_, _> = found.iter().filter_map(|found| parse(found).ok()).map(by_id).collect();
        // A turn lets many tombstones go, and one read settles them all.
        let lacks_any = seen.keys().any(|id| !is_listed(id));
        let horizon = if lacks_any { self.read_horizon().await? } else { Horizon::default() };
        let mut behind = Vec::new();
        for (id, seen) in &seen {
            if !is_listed(id) && horizon.has_passed(&seen.run) && self.catalog.era() == era {
                self.forget(id, &horizon).await;
            } else if is_behind(records.get(id), seen) {
                behind.push(self.get(id));
            }
        }
        // After a loss of the catalog every worker is here. Each begins elsewhere, so that they share the writes.
        if !behind.is_empty() {
            let first = self.host.runtime.random() as usize % behind.len();
            behind.rotate_left(first);
        }
        let entries: Vec<Entry> = stream::iter(behind).buffer_unordered(RESTORED_AT_ONCE).try_collect().await?;
        records.extend(entries.into_iter().filter_map(|entry| entry.record).map(by_id));
        self.witness.see_all(records.values());
        self.note_missed_deletes(records.values());
        Ok(records.into_values().collect())
    }

    /// A witness that was away for a delete still has the run on its disk, and could bring it back after the tombstone.
    fn note_missed_deletes<'a>(&self, records: impl Iterator<Item = &'a RunRecord>) {
        for tombstone in records.filter(|record| record.is_deleted() && self.witness.keeps_older(record)) {
            let (witness, tombstone) = (self.witness.clone(), tombstone.clone());
            self.host.spawn(async move {
                witness.keep(tombstone.clone()).await;
                witness.keep_twice(tombstone).await;
            });
        }
    }

    /// Replaces what `entry` holds, unless someone else has written since it was read.
    pub async fn swap(&self, entry: &Entry, mut record: RunRecord) -> Result<Option<Entry>, Unavailable> {
        record.sequence += 1;
        let value = serde_json::to_vec(&record).expect("a record is plain data");
        let written = self.catalog.swap(&format!("{PREFIX}{}", record.run.id), entry.revision, value.into()).await;
        let Some(revision) = self.checked(written)? else { return Ok(None) };
        self.chronicle.note(entry.record.as_ref(), &record);
        self.witness.see(record.clone());
        // So that the witnesses have it by the time that a client asks, or if none does.
        if is_news(entry.record.as_ref(), &record) {
            let (witness, record) = (self.witness.clone(), record.clone());
            self.host.spawn(async move { witness.vouch(&record).await });
        }
        Ok(Some(Entry { record: Some(record), revision: Some(revision) }))
    }

    /// A linearizable read.
    pub async fn read_horizon(&self) -> Result<Horizon, Unavailable> {
        self.checked(self.horizon.read().await)
    }

    /// Moves the horizon if that is due, and removes some of the tombstones that it has passed.
    pub async fn sweep(&self, records: &[RunRecord]) -> Result<(), Unavailable> {
        let era = self.catalog.era();
        let horizon = self.checked(self.horizon.turn(self.host.now_ms()).await)?;
        for tombstone in records.iter().filter(|record| horizon.replaces(record)).take(MAX_SWEPT) {
            let key = format!("{PREFIX}{}", tombstone.run.id);
            // The id may have been used again since it was listed.
            if let Some(found) = self.checked(self.catalog.get(&key).await)?
                && horizon.replaces(&parse(&found)?)
                && self.catalog.era() == era
            {
                self.checked(self.catalog.remove_at(&key, found.revision).await)?;
            }
        }
        Ok(())
    }

    async fn forget(&self, id: &str, horizon: &Horizon) {
        self.witness.forget(id, horizon).await;
        self.consulted.lock().remove(id);
    }

    /// Whether the run's witnesses have been asked since the catalog last failed to answer, or started again.
    pub fn is_consulted(&self, id: &str) -> bool {
        self.consulted.lock().get(id) == Some(&self.catalog.era())
    }

    /// See [`Catalog::era`].
    pub fn era(&self) -> u64 {
        self.catalog.era()
    }

    /// Notes the outcome of a call to the catalog. One that was away may have come back older.
    pub fn checked<T>(&self, outcome: Result<T, Unavailable>) -> Result<T, Unavailable> {
        outcome.inspect_err(|_| self.consulted.lock().clear())
    }
}

pub(super) fn parse<T: DeserializeOwned>(entry: &baton_catalog::Entry) -> Result<T, Unavailable> {
    let unreadable = |error| Unavailable(format!("{} was written by another release of Baton ({error})", entry.key));
    serde_json::from_slice(&entry.value).map_err(unreadable)
}
