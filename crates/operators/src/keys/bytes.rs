//! Numbers byte strings in the order in which they are first seen.

use std::ops::Range;

use arrow::array::make_view;
use baton_columns::simd;
use baton_sandbox::{ensure_memory, ensure_memory_to_append};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{CACHED_SLOTS, Id, MISSING, STEP_ROWS, next_id};

/// A string this short is all in its Arrow view, followed by zeros, and is compared and hashed as that one number.
const INLINE_BYTES: usize = 12;

/// The distinct byte strings so far.
#[derive(Clone, Default)]
pub(super) struct BytesIds {
    /// Open addressing with linear probing; the length is a power of two.
    slots: Vec<Slot>,
    /// The view of each id. That of a long string has, in its upper half, where it starts in `long`.
    views: Vec<[u8; 16]>,
    long: Vec<u8>,
}

/// With the hash at hand, growing reads no string, and a mismatch seldom does.
#[derive(Clone, Copy)]
struct Slot {
    hash: u32,
    id: Id,
}

/// Strings to look up: their Arrow views, and a way to the bytes of a long one.
pub(super) struct Strings<'a, F: Fn(usize) -> &'a [u8]> {
    pub views: &'a [u128],
    pub bytes: F,
}

/// The views of these strings, as far as [`Strings`] needs them.
pub(super) fn views_of<'a>(strings: impl Iterator<Item = &'a [u8]>) -> Vec<u128> {
    strings.map(|bytes| make_view(bytes, 0, 0)).collect()
}

#[inline(always)]
fn is_short(view: u128) -> bool {
    view as u32 as usize <= INLINE_BYTES
}

impl<'a, F: Fn(usize) -> &'a [u8]> Strings<'a, F> {
    /// These differ from the hashes that choose a shard, some of whose bits are alike for all keys of a lane.
    fn hashes(&self) -> Vec<u32> {
        let fold =
            |a: u64, b: u64| (u128::from(a) * u128::from(b)) as u64 ^ ((u128::from(a) * u128::from(b)) >> 64) as u64;
        let hash = |(row, &view): (usize, &u128)| match is_short(view) {
            true => fold(fold(view as u64, 0x9e37_79b9_7f4a_7c15) ^ (view >> 64) as u64, 0xd6e8_feb8_6659_fd93) as u32,
            false => xxh3_64_with_seed((self.bytes)(row), 1) as u32,
        };
        self.views.iter().enumerate().map(hash).collect()
    }
}

impl BytesIds {
    pub fn len(&self) -> usize {
        self.views.len()
    }

    pub fn value(&self, id: Id) -> &[u8] {
        let view = u128::from_le_bytes(self.views[id as usize]);
        let bytes = if is_short(view) { &self.views[id as usize][4..] } else { &self.long[(view >> 64) as usize..] };
        &bytes[..view as u32 as usize]
    }

    /// What a copy of the strings takes.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.views[..]) + self.long.len()
    }

    /// The view of each id, if all strings are short.
    pub fn short_views(&self) -> Option<Vec<u128>> {
        self.long.is_empty().then(|| self.views.iter().copied().map(u128::from_le_bytes).collect())
    }

    /// Makes room for this many strings in all.
    pub fn expect(&mut self, strings: usize) {
        let slots = (strings.max(16) * if strings <= CACHED_SLOTS { 4 } else { 2 }).next_power_of_two();
        if slots <= self.slots.len() {
            return;
        }
        // Each step moves every string, so the first ones are large.
        let slots = slots.max((4 * self.slots.len()).min(4 * CACHED_SLOTS));
        ensure_memory(slots * size_of::<Slot>());
        let old = std::mem::replace(&mut self.slots, vec![Slot { hash: 0, id: MISSING }; slots]);
        for slot in old.into_iter().filter(|slot| slot.id != MISSING) {
            let mut at = slot.hash as usize & (slots - 1);
            while self.slots[at].id != MISSING {
                at = (at + 1) & (slots - 1);
            }
            self.slots[at] = slot;
        }
    }

    /// Writes the id of each string, and gives new ones the next ids.
    pub fn insert<'a>(&mut self, strings: &Strings<'a, impl Fn(usize) -> &'a [u8]>, ids: &mut [Id]) {
        let hashes = strings.hashes();
        for start in (0..ids.len()).step_by(STEP_ROWS) {
            let rows = start..ids.len().min(start + STEP_ROWS);
            ensure_memory(0);
            self.expect(self.len() + rows.len());
            for row in self.try_homes(strings.views, &hashes, rows, ids, false) {
                let at = self.probe(strings, hashes[row], row);
                if self.slots[at].id == MISSING {
                    self.slots[at] = Slot { hash: hashes[row], id: next_id(self.len()) };
                    let mut view = strings.views[row];
                    if !is_short(view) {
                        view = u128::from(view as u64) | (self.long.len() as u128) << 64;
                        self.append((strings.bytes)(row));
                    }
                    self.views.push(view.to_le_bytes());
                }
                ids[row] = self.slots[at].id;
            }
        }
    }

    #[inline(always)]
    fn append(&mut self, string: &[u8]) {
        ensure_memory_to_append(self.long.len(), self.long.capacity(), string.len());
        self.long.extend_from_slice(string);
    }

    /// Writes the id at each string's home, and gives the rows for which that does not settle it. With no branch to
    /// guess, the processor waits for many slots at once.
    fn try_homes(
        &self,
        views: &[u128],
        hashes: &[u32],
        rows: Range<usize>,
        ids: &mut [Id],
        may_be_missing: bool,
    ) -> Vec<usize> {
        let Some(last) = self.views.len().checked_sub(1) else { return rows.collect() };
        let (ids, mask) = (&mut ids[rows.clone()], self.slots.len() - 1);
        let homes = hashes[rows.clone()].iter().map(|&hash| hash as usize & mask);
        simd::ask_for_all(&self.slots, homes.clone());
        ids.iter_mut().zip(homes).for_each(|(id, home)| *id = self.slots[home].id);
        simd::ask_for_all(&self.views, ids.iter().map(|&id| (id as usize).min(last)));
        let (mut unsettled, mut count) = (vec![0; rows.len()], 0);
        for ((&id, &view), row) in ids.iter().zip(&views[rows.clone()]).zip(rows) {
            let is_same = (u128::from_le_bytes(self.views[(id as usize).min(last)]) == view) & is_short(view);
            unsettled[count] = row;
            count += usize::from(!((is_same & (id != MISSING)) | (may_be_missing & (id == MISSING))));
        }
        unsettled.truncate(count);
        unsettled
    }

    /// An id that no string finds, for NULL.
    pub fn insert_blank(&mut self) -> Id {
        self.views.push([0; 16]);
        next_id(self.len() - 1)
    }

    /// Writes the id of each string, or [`MISSING`].
    pub fn find<'a>(&self, strings: &Strings<'a, impl Fn(usize) -> &'a [u8]>, ids: &mut [Id]) {
        if self.slots.is_empty() {
            return ids.fill(MISSING);
        }
        let hashes = strings.hashes();
        for start in (0..ids.len()).step_by(STEP_ROWS) {
            for row in self.try_homes(strings.views, &hashes, start..ids.len().min(start + STEP_ROWS), ids, true) {
                ids[row] = self.slots[self.probe(strings, hashes[row], row)].id;
            }
        }
    }

    /// The slot that holds the string of `row`, or else the empty one in which it belongs.
    #[inline(always)]
    fn probe<'a>(&self, strings: &Strings<'a, impl Fn(usize) -> &'a [u8]>, hash: u32, row: usize) -> usize {
        let (mask, view) = (self.slots.len() - 1, strings.views[row]);
        let is_same = |id: Id| match is_short(view) {
            true => self.views[id as usize] == view.to_le_bytes(),
            false => self.value(id) == (strings.bytes)(row),
        };
        let mut at = hash as usize & mask;
        while self.slots[at].id != MISSING && !(self.slots[at].hash == hash && is_same(self.slots[at].id)) {
            at = (at + 1) & mask;
        }
        at
    }
}
