//! Keeps the files of a checkpoint that a backup is copying, though later ones replace it.
//!
//! Each backup has a pin of its own, and keeps writing it again. So that of a killed backup lapses, by no one's wall clock.

use std::{collections::BTreeMap, time::Duration};

use baton_catalog::{Range, Revision, Unavailable};
use baton_protocol::checkpoint::FileName;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{membership::Membership, mirrors::layout::PINNED};

const LEASE: Duration = Duration::from_secs(20);

/// By run, when this worker first saw each of its pins' revisions.
#[derive(Default)]
pub(crate) struct Sightings(Mutex<BTreeMap<String, BTreeMap<Revision, Instant>>>);

impl Membership {
    /// Has the run's files kept up to this head. With no head, lets them go as far as this holder is concerned.
    pub async fn pin(&self, id: &str, holder: u64, head: Option<FileName>) -> Result<(), Unavailable> {
        let (catalog, key) = (&self.registry.catalog, pin_key(id, holder));
        match head {
            Some(head) => catalog.put(&key, head.to_string().into()).await,
            None => catalog.remove(&key).await,
        }
    }

    /// Begins the pin's lease anew, if it is still there.
    pub async fn renew_pin(&self, id: &str, holder: u64) -> Result<(), Unavailable> {
        let catalog = &self.registry.catalog;
        let Some(pin) = catalog.get(&pin_key(id, holder)).await? else { return Ok(()) };
        catalog.swap(&pin.key, Some(pin.revision), pin.value).await.map(drop)
    }

    /// The heads of the run's pins. It removes those that have lapsed.
    pub(crate) async fn pinned(&self, id: &str) -> Result<Vec<FileName>, Unavailable> {
        let (catalog, mut heads) = (&self.registry.catalog, Vec::new());
        let pins = catalog.read_one(Range::prefix(&format!("{PINNED}{id}/"))).await?;
        let before = self.pin_sightings.0.lock().remove(id).unwrap_or_default();
        for pin in pins {
            let since = before.get(&pin.revision).copied().unwrap_or_else(Instant::now);
            self.pin_sightings.0.lock().entry(id.into()).or_default().insert(pin.revision, since);
            if since.elapsed() > LEASE {
                catalog.remove_at(&pin.key, pin.revision).await?;
            }
            heads.extend(str::from_utf8(&pin.value).ok().and_then(|head| head.parse::<FileName>().ok()));
        }
        Ok(heads)
    }
}

fn pin_key(id: &str, holder: u64) -> String {
    format!("{PINNED}{id}/{holder}")
}
