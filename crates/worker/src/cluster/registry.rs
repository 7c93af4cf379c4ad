//! The runs' records in the catalog.
//!
//! A catalog that lost most of its disks may come back older than it was. Whoever reads something older from it than a
//! [`Witness`] remembers writes the newer back, and never hands the older on.

use std::{collections::BTreeMap, sync::Arc};

use baton_catalog::{Catalog, Revision, Unavailable};
use baton_host::Host;
use baton_protocol::{copies::DURABLE_COPIES, record::RunRecord};
use parking_lot::Mutex;

use super::{
    Fleet, Witness,
    amnesia::Amnesia,
    chronicle::Chronicle,
    witness::{is_behind, is_news},
};

const PREFIX: &str = "runs/";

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
    pub chronicle: Chronicle,
    host: Host,
    catalog: Arc<dyn Catalog>,
    fleet: Arc<Fleet>,
    witness: Arc<Witness>,
    pub amnesia: Amnesia,
    /// The runs whose witnesses have been asked since the catalog last failed to answer, and in which of its eras.
    consulted: Mutex<BTreeMap<String, u64>>,
}

impl Registry {
    pub fn new(host: Host, catalog: Arc<dyn Catalog>, fleet: Arc<Fleet>, witness: Arc<Witness>) -> Self {
        Self {
            chronicle: Chronicle::default(),
            amnesia: Amnesia::new(host.clone(), fleet.clone()),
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
            if self.catalog.era() != era {
                continue;
            }
            let record = found.as_ref().map(parse).transpose()?;
            let entry = Entry { record, revision: found.map(|found| found.revision) };
            let Some(newer) = seen.filter(|seen| is_behind(entry.record.as_ref(), seen)) else {
                entry.record.iter().for_each(|record| self.witness.see(record.clone()));
                // "There is no such run" must not be taken back either.
                if let Some(tombstone) = entry.record.as_ref().filter(|record| record.deleted) {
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
        let seen = self.witness.recall_all().await;
        let found = self.checked(self.catalog.list(PREFIX).await)?;
        let by_id = |record: RunRecord| (record.run.id.clone(), record);
        let mut records: BTreeMap<_, _> = found.iter().filter_map(|found| parse(found).ok()).map(by_id).collect();
        for (id, seen) in &seen {
            if is_behind(records.get(id), seen) {
                records.extend(self.get(id).await?.record.map(by_id));
            }
        }
        self.witness.see_all(records.values());
        Ok(records.into_values().collect())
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

fn parse(entry: &baton_catalog::Entry) -> Result<RunRecord, Unavailable> {
    let unreadable = |error| Unavailable(format!("{} was written by another release of Baton ({error})", entry.key));
    serde_json::from_slice(&entry.value).map_err(unreadable)
}
