//! Numbers byte strings in the order in which they are first seen.

use arrow::array::make_view;
use hashbrown::{HashTable, hash_table::Entry};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Id, MISSING, next_id};

/// A string this short is all in its Arrow view, followed by zeros, and is compared and hashed as that one number.
const INLINE_BYTES: usize = 12;

/// The distinct byte strings so far.
#[derive(Default)]
pub(super) struct BytesIds {
    /// Each id with half of its hash, so that growing reads no string, and a mismatch seldom does.
    table: HashTable<(Id, u32)>,
    /// The view of each id. That of a long string has, in its upper half, where it starts in `long`.
    views: Vec<[u8; 16]>,
    long: Vec<u8>,
}

/// A string to look up.
#[derive(Clone, Copy)]
pub(super) struct Probe<'a> {
    view: u128,
    /// Its bytes, if it is long.
    long: Option<&'a [u8]>,
    hash: u32,
}

impl<'a> Probe<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self::of_view(make_view(bytes, 0, 0), || bytes)
    }

    #[inline(always)]
    pub fn of_view(view: u128, bytes: impl FnOnce() -> &'a [u8]) -> Self {
        let long = (view as u32 as usize > INLINE_BYTES).then(bytes);
        // This must differ from the hash that chooses a shard, some of whose bits are alike for all keys of a lane.
        let short = || baton_columns::hash_int(baton_columns::hash_int(view as i64) as i64 ^ (view >> 64) as i64);
        Self { view, long, hash: long.map_or_else(short, |long| xxh3_64_with_seed(long, 1)) as u32 }
    }

    #[inline(always)]
    fn is(&self, view: [u8; 16], all_long: &[u8]) -> bool {
        let view = u128::from_le_bytes(view);
        match self.long {
            None => view == self.view,
            Some(long) => view as u64 == self.view as u64 && all_long[(view >> 64) as usize..][..long.len()] == *long,
        }
    }
}

/// The table takes its bucket from the low bits and its tag from the high ones.
fn spread(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl BytesIds {
    pub fn len(&self) -> usize {
        self.views.len()
    }

    pub fn expect(&mut self, values: usize) {
        let more = values.saturating_sub(self.len());
        self.table.reserve(more, |&(_, hash)| spread(hash));
        self.views.reserve(more);
    }

    pub fn value(&self, id: Id) -> &[u8] {
        let view = u128::from_le_bytes(self.views[id as usize]);
        let length = view as u32 as usize;
        &(if length <= INLINE_BYTES { &self.views[id as usize][4..] } else { &self.long[(view >> 64) as usize..] })
            [..length]
    }

    #[inline(always)]
    pub fn insert(&mut self, probe: Probe) -> Id {
        let Self { table, views, long } = self;
        let is_same = |&(id, hash): &(Id, u32)| hash == probe.hash && probe.is(views[id as usize], long);
        match table.entry(spread(probe.hash), is_same, |&(_, hash)| spread(hash)) {
            Entry::Occupied(entry) => entry.get().0,
            Entry::Vacant(entry) => {
                let id = next_id(views.len());
                entry.insert((id, probe.hash));
                let placed = u128::from(probe.view as u64) | (long.len() as u128) << 64;
                views.push(if probe.long.is_some() { placed } else { probe.view }.to_le_bytes());
                long.extend_from_slice(probe.long.unwrap_or_default());
                id
            }
        }
    }

    /// An id that no value finds, for NULL.
    pub fn insert_blank(&mut self) -> Id {
        self.views.push([0; 16]);
        next_id(self.len() - 1)
    }

    #[inline(always)]
    pub fn find(&self, probe: Probe) -> Id {
        let is_same = |&(id, hash): &(Id, u32)| hash == probe.hash && probe.is(self.views[id as usize], &self.long);
        self.table.find(spread(probe.hash), is_same).map_or(MISSING, |&(id, _)| id)
    }
}
