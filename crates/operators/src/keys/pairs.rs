//! Numbers pairs of ids.

use super::{
    Id, MISSING,
    ints::{IntIds, is_dense},
};

/// A pair is packed as tightly as its second half allows, so that two small columns still index an array.
///
/// While the first halves ascend, as they do in a clustered table, a pair whose first half has passed is **retired**:
/// it leaves the table, which so stays as small as one batch. If the order breaks, all pairs come back.
#[derive(Default)]
pub(super) struct PairIds {
    /// The halves of the retired pairs, which have the first ids.
    retired: (Vec<Id>, Vec<Id>),
    packed: IntIds,
    second_bits: u32,
    expected: usize,
    /// The latest first half, while they ascend.
    latest_first: Id,
    is_unordered: bool,
}

impl PairIds {
    pub fn expecting(pairs: usize) -> Self {
        Self { expected: pairs, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.retired.0.len() + self.packed.len()
    }

    pub fn is_in_order(&self) -> bool {
        !self.is_unordered
    }

    pub fn expect(&mut self, pairs: usize) {
        self.expected = pairs;
    }

    /// Replaces each of `firsts` by the id of its pair. Every second half is less than `second_count`.
    pub fn insert(&mut self, firsts: &mut [Id], seconds: &[Id], second_count: usize) {
        let (Some(&least), Some(&latest)) = (firsts.first(), firsts.last()) else { return };
        let mut retired = self.retired.0.len();
        let mut must_repack = second_count > 1 << self.second_bits;
        if !self.is_unordered && least >= self.latest_first && firsts.is_sorted() {
            self.latest_first = latest;
            let passed = self.packed.values().partition_point(|pair| pair >> self.second_bits < least.into());
            // Those that stay are moved, so they must be the fewer.
            if 2 * passed > self.packed.len() {
                (retired, must_repack) = (retired + passed, true);
            }
        } else if !std::mem::replace(&mut self.is_unordered, true) {
            (retired, must_repack) = (0, true);
        }
        if must_repack {
            self.repack(retired, firsts, second_count);
        }
        self.packed.insert(&self.pack(firsts, seconds), |pair| pair, firsts);
        if retired > 0 {
            firsts.iter_mut().for_each(|id| *id += retired as Id);
        }
    }

    /// Makes a new table, of all but the first `retired` pairs, that also suits pairs with the `coming` first halves.
    fn repack(&mut self, retired: usize, coming: &[Id], second_count: usize) {
        if retired > 0 {
            let more = self.expected.saturating_sub(self.retired.0.len());
            self.retired.0.reserve(more);
            self.retired.1.reserve(more);
        }
        self.retire_all();
        let (mut firsts, seconds) = (self.retired.0.drain(retired..).collect::<Vec<_>>(), &self.retired.1[retired..]);
        let expected = (firsts.len() + coming.len()).max(if self.is_unordered { self.expected } else { 0 });
        let widest = |(low, high): (Id, Id), &first: &Id| (low.min(first), high.max(first));
        let (low, high) = coming.iter().fold(firsts.iter().fold((Id::MAX, 0), widest), widest);
        let bits = second_count.next_power_of_two().ilog2();
        // The array is made anew each time, so it must be fuller than one of plain integers. Repacking reads every
        // pair, so once they are too sparse to index an array it is done for the last time.
        let is_dense = is_dense((u64::from(high.saturating_sub(low)) + 1) << bits, expected / 4);
        self.second_bits = if is_dense { bits } else { 31 };
        let known = self.pack(&firsts, seconds);
        self.retired.1.truncate(retired);
        self.packed.expect(expected);
        self.packed.insert(&known, |pair| pair, &mut firsts);
    }

    fn retire_all(&mut self) {
        let (packed, bits) = (std::mem::take(&mut self.packed), self.second_bits);
        self.retired.0.extend(packed.values().iter().map(|pair| (pair >> bits) as Id));
        self.retired.1.extend(packed.values().iter().map(|pair| (pair & ((1 << bits) - 1)) as Id));
    }

    /// Replaces each of `firsts` by the id of its pair, or by [`MISSING`].
    pub fn find(&self, firsts: &mut [Id], seconds: &[Id]) {
        assert!(self.retired.0.is_empty(), "the table is prepared");
        self.packed.find(&self.pack(firsts, seconds), |pair| pair, firsts);
    }

    pub fn prepare_to_find(&mut self, second_count: usize) {
        if !self.retired.0.is_empty() {
            self.is_unordered = true;
            self.repack(0, &[], second_count);
        }
        self.packed.prepare_to_find();
    }

    /// The first and the second half of each pair, in the order of their ids.
    pub fn into_halves(mut self) -> (Vec<Id>, Vec<Id>) {
        self.retire_all();
        self.retired
    }

    /// A pair with a missing half becomes negative, and no pair in the table is.
    fn pack(&self, firsts: &[Id], seconds: &[Id]) -> Vec<i64> {
        const { assert!(MISSING as i32 == -1) };
        let bits = self.second_bits;
        let pair = |(&first, &second): (&Id, &Id)| i64::from(first as i32) << bits | i64::from(second as i32);
        firsts.iter().zip(seconds).map(pair).collect()
    }
}
