//! The mirrored keys as a [`Catalog`] that loses nothing: it reads only what is confirmed, and a write returns once it is.

use std::sync::Arc;

use async_trait::async_trait;
use baton_catalog::{Catalog, Change, Condition, Entry, Era, Range, Revision, Unavailable, Write};
use futures::stream::BoxStream;

use super::{confirm::Confirmer, gate::Gate, layout::stage, message::Need};

pub(crate) struct Confirmed {
    pub gate: Arc<Gate>,
    pub confirmer: Arc<Confirmer>,
}

#[async_trait]
impl Catalog for Confirmed {
    async fn read(&self, ranges: &[Range]) -> Result<Vec<Vec<Entry>>, Unavailable> {
        Ok(self.gate.read(ranges).await?.1)
    }

    async fn transact(&self, conditions: &[Condition], writes: &[Write]) -> Result<bool, Unavailable> {
        let removed_at = writes.iter().filter(|write| matches!(write, Write::RemoveAt(..))).map(Write::key);
        let keys = Vec::from_iter(conditions.iter().map(|(key, _)| key.as_str()).chain(removed_at));
        let ranges = Vec::from_iter(keys.iter().map(|key| Range::key(key)));
        loop {
            let (pass, slots) = self.gate.read_slots(&ranges).await?;
            let last_write = |key: &str| slots.get(key).map(|slot| slot.last_write).unwrap_or_default();
            // A write that is still staged decides the outcome, and its writer may have died.
            let earlier = Need::from_iter(slots.values().filter_map(|slot| slot.last_write.staged));
            if !earlier.is_empty() {
                self.confirmer.confirm(pass.term, earlier).await?;
                continue;
            } else if conditions.iter().any(|(key, revision)| last_write(key).settled != *revision) {
                return Ok(false);
            }
            let staged = Vec::from_iter(writes.iter().filter_map(|write| match write {
                Write::Put(entry) => Some(stage(&entry.key, Some(entry.value.clone()), entry.revision)),
                Write::RemoveAt(key, revision) if last_write(key).settled != Some(*revision) => None,
                Write::Remove(key) | Write::RemoveAt(key, _) => Some(stage(key, None, self.new_revision())),
            }));
            let expected = Vec::from_iter(keys.iter().map(|&key| (key, last_write(key))));
            if self.gate.stage(pass, &expected, &staged).await? {
                let need = staged.iter().filter_map(|write| Some(write.entry()?.revision)).collect();
                return self.confirmer.confirm(pass.term, need).await.map(|()| true);
            }
        }
    }

    /// While the catalog is closed this may show anything.
    fn watch(self: Arc<Self>, range: Range) -> BoxStream<'static, Result<Vec<Change>, Unavailable>> {
        self.gate.raw.clone().watch(range)
    }

    fn new_revision(&self) -> Revision {
        self.gate.raw.new_revision()
    }

    fn era(&self) -> Era {
        self.gate.raw.era()
    }

    async fn used_bytes(&self) -> Result<u64, Unavailable> {
        self.gate.raw.used_bytes().await
    }
}
