//! Numbers byte strings in the order in which they are first seen.

use hashbrown::{HashTable, hash_table::Entry};
use xxhash_rust::xxh3::xxh3_64;

use super::{Id, MISSING, next_id};

/// The distinct byte strings so far, end to end.
pub(super) struct BytesIds {
    /// Each id with half of its hash, so that growing reads no string, and a mismatch seldom does.
    table: HashTable<(Id, u32)>,
    bytes: Vec<u8>,
    offsets: Vec<usize>,
}

impl Default for BytesIds {
    fn default() -> Self {
        Self { table: HashTable::new(), bytes: Vec::new(), offsets: vec![0] }
    }
}

/// The table takes its bucket from the low bits and its tag from the high ones.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl BytesIds {
    pub fn len(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn value(&self, id: Id) -> &[u8] {
        &self.bytes[self.offsets[id as usize]..self.offsets[id as usize + 1]]
    }

    #[inline]
    pub fn insert(&mut self, value: &[u8]) -> Id {
        let hash = xxh3_64(value) as u32;
        let Self { table, bytes, offsets } = self;
        let is_same =
            |&(id, other): &(Id, u32)| other == hash && bytes[offsets[id as usize]..offsets[id as usize + 1]] == *value;
        match table.entry(spread(hash), is_same, |&(_, hash)| spread(hash)) {
            Entry::Occupied(entry) => entry.get().0,
            Entry::Vacant(entry) => {
                let id = next_id(offsets.len() - 1);
                entry.insert((id, hash));
                bytes.extend_from_slice(value);
                offsets.push(bytes.len());
                id
            }
        }
    }

    /// An id that no value finds, for NULL.
    pub fn insert_blank(&mut self) -> Id {
        self.offsets.push(self.bytes.len());
        next_id(self.len() - 1)
    }

    #[inline]
    pub fn find(&self, value: &[u8]) -> Id {
        let hash = xxh3_64(value) as u32;
        let entry = self.table.find(spread(hash), |&(id, other)| other == hash && self.value(id) == value);
        entry.map_or(MISSING, |&(id, _)| id)
    }
}
