//! Reads and raises the runs' [`HighWatermark`]s in the catalog.
//!
//! Each has a key of its own, so that a reader can raise it without getting in the way of the coordinator's commits.

use std::{collections::BTreeMap, sync::Arc};

use baton_catalog::{Catalog, Revision, Unavailable};
use baton_protocol::{record::RunRecord, watermark::HighWatermark};
use parking_lot::Mutex;

use crate::registry::parse;

const PREFIX: &str = "watermarks/";

pub(crate) struct Watermarks {
    catalog: Arc<dyn Catalog>,
    /// The highest that this worker has read or written, by id. It has shown no client more.
    known: Mutex<BTreeMap<String, HighWatermark>>,
}

impl Watermarks {
    pub fn new(catalog: Arc<dyn Catalog>) -> Self {
        Self { catalog, known: Mutex::default() }
    }

    pub fn known(&self, id: &str) -> Option<HighWatermark> {
        self.known.lock().get(id).copied()
    }

    /// A linearizable read.
    pub async fn read(&self, id: &str) -> Result<Option<HighWatermark>, Unavailable> {
        Ok(self.read_entry(id).await?.map(|(watermark, _)| watermark))
    }

    /// Learns what an earlier process of this worker may have shown.
    pub async fn read_all(&self) -> Result<(), Unavailable> {
        for entry in self.catalog.list(PREFIX).await? {
            parse(&entry).into_iter().for_each(|watermark| self.note(&entry.key[PREFIX.len()..], watermark));
        }
        Ok(())
    }

    /// Returns once the catalog says that two witnesses have `record`, which they must.
    pub async fn raise(&self, record: &RunRecord) -> Result<(), Unavailable> {
        if record.is_deleted() {
            return Ok(());
        }
        let (id, raised) = (&record.run.id, HighWatermark::at(record));
        let is_raised = || self.known(id).is_some_and(|known| known.covers(record));
        while !is_raised() {
            let revision = self.read_entry(id).await?.map(|(_, revision)| revision);
            let value = serde_json::to_vec(&raised).expect("a watermark is plain data");
            if !is_raised() && self.catalog.swap(&key(id), revision, value.into()).await?.is_some() {
                self.note(id, raised);
            }
        }
        Ok(())
    }

    async fn read_entry(&self, id: &str) -> Result<Option<(HighWatermark, Revision)>, Unavailable> {
        let Some(entry) = self.catalog.get(&key(id)).await? else { return Ok(None) };
        let watermark = parse(&entry)?;
        self.note(id, watermark);
        Ok(Some((watermark, entry.revision)))
    }

    fn note(&self, id: &str, watermark: HighWatermark) {
        let mut known = self.known.lock();
        let known = known.entry(id.into()).or_insert(watermark);
        if known.age < watermark.age {
            *known = watermark;
        }
    }
}

fn key(id: &str) -> String {
    format!("{PREFIX}{id}")
}
