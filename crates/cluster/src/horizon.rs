//! Reads and moves the [`Horizon`], behind which deleted runs need no tombstones.

use std::sync::Arc;

use baton_catalog::{Catalog, Revision, Unavailable};
use baton_protocol::{checkpoint::RunKey, horizon::Horizon, record::RunRecord};
use parking_lot::Mutex;

const KEY: &str = "horizon";

/// The horizon in the catalog.
pub struct StoredHorizon {
    catalog: Arc<dyn Catalog>,
    last_read: Mutex<Horizon>,
}

impl StoredHorizon {
    pub fn new(catalog: Arc<dyn Catalog>) -> Self {
        Self { catalog, last_read: Mutex::default() }
    }

    /// A linearizable read.
    pub async fn read(&self) -> Result<Horizon, Unavailable> {
        Ok(self.read_entry().await?.0)
    }

    /// Makes a turn if one is due. Gives a horizon that the catalog has had.
    pub async fn turn(&self, now_ms: u64) -> Result<Horizon, Unavailable> {
        let (horizon, revision) = self.read_entry().await?;
        let Some(next) = horizon.turned(now_ms) else { return Ok(horizon) };
        let value = serde_json::to_vec(&next).expect("a horizon is plain data");
        Ok(self.catalog.swap(KEY, revision, value.into()).await?.map_or(horizon, |_| next))
    }

    /// Whether it is worth asking the catalog about this run. The catalog may have gone back since it was last read.
    pub(crate) fn may_have_passed(&self, run: &RunKey) -> bool {
        self.last_read.lock().has_passed(run)
    }

    /// Whether this is a tombstone that was no longer needed when the horizon was last read.
    pub(crate) fn may_have_replaced(&self, record: &RunRecord) -> bool {
        self.last_read.lock().replaces(record)
    }

    async fn read_entry(&self) -> Result<(Horizon, Option<Revision>), Unavailable> {
        let found = self.catalog.get(KEY).await?;
        let horizon = found.as_ref().map(crate::registry::parse).transpose()?.unwrap_or_default();
        *self.last_read.lock() = horizon;
        Ok((horizon, found.map(|found| found.revision)))
    }
}
