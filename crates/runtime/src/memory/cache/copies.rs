//! Copies of other workers' rows, which let this one run some in their place. They only save time, so they are never
//! spilled or written, and are the first to go.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use arrow::datatypes::SchemaRef;
use baton_columns::Batch;
use baton_plan::Table;
use baton_protocol::Digest;

use super::{Extent, Key, key::fingerprint_of_parts};
use crate::memory::{Keeping, Memory, SpillBuffer, Stored};

impl Key {
    /// The copy of some rows of this table. It only finds the entry, whose batches are then known by their names.
    pub(crate) fn copy(table: &Table, whose: Digest) -> Self {
        Self { fingerprint: fingerprint_of_parts(table), extent: Extent::Copy(whose) }
    }
}

impl Memory {
    /// Whether so many more bytes can be copied. Only what earlier epochs have left makes way.
    pub(crate) fn make_room_for_copies(&self, bytes: usize) -> bool {
        let evict = || {
            let mut entries = self.cache.entries.lock();
            let clock = entries.clock;
            entries.evict(|_, entry| entry.is_older(clock))
        };
        while !self.is_within_count(bytes, Keeping::CACHED) && evict().is_some() {}
        self.has_room(bytes, Keeping::CACHED)
    }

    /// Puts the copy of the batch with this name to rest.
    pub(crate) fn buffer_copy(&self, batch: Batch, name: u128) -> Arc<SpillBuffer> {
        let bytes = batch.bytes();
        self.cache.copied_bytes.fetch_add(bytes as u64, Relaxed);
        let buffer = SpillBuffer::in_memory(batch, bytes, self.count(bytes));
        buffer.name.get_or_init(|| name);
        buffer
    }

    pub(crate) fn copy(&self, key: Key) -> Option<Arc<Stored>> {
        self.cache.get(key)?.pop()
    }

    pub(crate) fn keep_copy(&self, key: Key, schema: SchemaRef, buffers: Vec<Arc<SpillBuffer>>) {
        match buffers.is_empty() {
            true => self.cache.remove(key.fingerprint, |extent| extent == key.extent),
            false => self.cache.keep(key, vec![Stored::new(schema, buffers)]),
        }
    }
}

#[cfg(test)]
#[tokio::test]
async fn a_copy_takes_only_spare_room_and_is_the_first_to_give_way() {
    let (dir, listener) = (tempfile::tempdir().unwrap(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (host, _) = baton_host::Host::real(dir.path(), listener, 1, None).unwrap();
    let (memory, schema) =
        (Memory::new(&host, 8 << 30, Default::default()), Arc::new(arrow::datatypes::Schema::empty()));
    let batch = || Batch::new(vec![baton_columns::Column::from_floats(vec![0.5; 1000], None)], 1000);
    let key = |extent| Key { fingerprint: 1, extent };
    let (share, copy) = (key(Extent::Share(Digest(1))), key(Extent::Copy(Digest(1))));
    memory.cache.keep(share, vec![Stored::new(schema.clone(), vec![memory.buffer(batch(), Keeping::PREPARED)])]);
    memory.keep_copy(copy, schema, vec![memory.buffer_copy(batch(), 7)]);

    let (bytes, limit) = (batch().bytes(), memory.limit_bytes(Keeping::PREPARED) as usize);
    let _other_rows = memory.count(limit - 2 * bytes);
    assert!(!memory.make_room_for_copies(limit) && memory.copy(copy).is_some());
    let prepared = memory.buffer(batch(), Keeping::PREPARED);
    assert!(prepared.batch().is_some() && memory.copy(copy).is_none() && memory.cache.get(share).is_some());
}
