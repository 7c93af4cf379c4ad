//! Numbers pairs of ids.

use baton_columns::simd::{self, Side};

use super::{
    Id, MISSING,
    ints::{IntIds, is_dense},
    next_id, number_words,
};

/// Room for any second half.
const SPARSE_BITS: u32 = 31;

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
            let passed = self.retired.0.partition_point(|&first| first < least)
                + self.packed.values().partition_point(|pair| pair >> self.second_bits < least.into());
            // Those that stay are moved, so they must be few.
            if self.len() - passed <= firsts.len() && !suits_an_array(latest - least, second_count, firsts.len()) {
                return self.insert_without_a_table(passed, firsts, seconds);
            }
            if passed < retired || 2 * (passed - retired) > self.packed.len() {
                (retired, must_repack) = (passed, true);
            }
        } else if !std::mem::replace(&mut self.is_unordered, true) {
            (retired, must_repack) = (0, true);
        }
        if must_repack {
            self.repack(retired, firsts, second_count);
        }
        self.packed.insert(&pack(firsts, seconds, self.second_bits), |pair| pair, firsts);
        if retired > 0 {
            firsts.iter_mut().for_each(|id| *id += retired as Id);
        }
    }

    /// The new pairs are compared with each other, and with all but the first `passed`. They are retired at once.
    fn insert_without_a_table(&mut self, passed: usize, firsts: &mut [Id], seconds: &[Id]) {
        self.reserve();
        self.retire_all();
        let mut words = pack(&self.retired.0[passed..], &self.retired.1[passed..], SPARSE_BITS);
        let known = words.len();
        words.extend(pack(firsts, seconds, SPARSE_BITS));
        let (ids, distinct) = number_words(&words);
        self.retire(&distinct[known..], SPARSE_BITS);
        next_id(self.len());
        firsts.iter_mut().zip(&ids[known..]).for_each(|(first, id)| *first = id + passed as Id);
    }

    /// Makes a new table, of all but the first `retired` pairs, that also suits pairs with the `coming` first halves.
    fn repack(&mut self, retired: usize, coming: &[Id], second_count: usize) {
        if retired > 0 {
            self.reserve();
        }
        self.retire_all();
        let (mut firsts, seconds) = (self.retired.0.drain(retired..).collect::<Vec<_>>(), &self.retired.1[retired..]);
        let expected = (firsts.len() + coming.len()).max(if self.is_unordered { self.expected } else { 0 });
        let widest = |(low, high): (Id, Id), &first: &Id| (low.min(first), high.max(first));
        let (low, high) = coming.iter().fold(firsts.iter().fold((Id::MAX, 0), widest), widest);
        // Repacking reads every pair, so once they are too sparse to index an array it is done for the last time.
        self.second_bits = match suits_an_array(high.saturating_sub(low), second_count, expected) {
            true => second_count.next_power_of_two().ilog2(),
            false => SPARSE_BITS,
        };
        let known = pack(&firsts, seconds, self.second_bits);
        self.retired.1.truncate(retired);
        self.packed.expect(expected);
        self.packed.insert(&known, |pair| pair, &mut firsts);
    }

    fn reserve(&mut self) {
        let more = self.expected.saturating_sub(self.retired.0.len());
        self.retired.0.reserve(more);
        self.retired.1.reserve(more);
    }

    fn retire_all(&mut self) {
        let packed = std::mem::take(&mut self.packed);
        self.retire(packed.values(), self.second_bits);
    }

    fn retire(&mut self, pairs: &[i64], bits: u32) {
        simd::extend(&mut self.retired.0, pairs, move |pair| (pair >> bits) as Id);
        simd::extend(&mut self.retired.1, pairs, move |pair| (pair & ((1 << bits) - 1)) as Id);
    }

    /// Replaces each of `firsts` by the id of its pair, or by [`MISSING`].
    pub fn find(&self, firsts: &mut [Id], seconds: &[Id]) {
        assert!(self.retired.0.is_empty(), "the table is prepared");
        self.packed.find(&pack(firsts, seconds, self.second_bits), |pair| pair, firsts);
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
}

/// The array is made anew each time, so it must be fuller than one of plain integers.
fn suits_an_array(first_span: Id, second_count: usize, pairs: usize) -> bool {
    is_dense((u64::from(first_span) + 1) * second_count.next_power_of_two() as u64, pairs / 4)
}

/// A pair with a missing half becomes negative, and no pair in the table is.
fn pack(firsts: &[Id], seconds: &[Id], bits: u32) -> Vec<i64> {
    const { assert!(MISSING as i32 == -1) };
    let pair = move |first: Id, second: Id| i64::from(first as i32) << bits | i64::from(second as i32);
    simd::zip(Side::Slots(firsts), Side::Slots(seconds), firsts.len(), pair)
}
