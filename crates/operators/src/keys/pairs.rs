//! Numbers pairs of ids.

use super::{
    Id, MISSING,
    ints::{IntIds, is_dense},
};

/// A pair is packed as tightly as its second half allows, so that two small columns still index an array.
#[derive(Default)]
pub(super) struct PairIds {
    packed: IntIds,
    second_bits: u32,
    expected: usize,
}

impl PairIds {
    pub fn len(&self) -> usize {
        self.packed.len()
    }

    pub fn expect(&mut self, pairs: usize) {
        self.expected = pairs;
        self.packed.expect(pairs);
    }

    /// Replaces each of `firsts` by the id of its pair. Every second half is less than `second_count`.
    pub fn insert(&mut self, firsts: &mut [Id], seconds: &[Id], second_count: usize) {
        if second_count > 1 << self.second_bits {
            let (mut known_firsts, known_seconds) = self.halves();
            // Repacking reads every pair, so once they are too sparse to index an array it is done for the last time.
            let bits = second_count.next_power_of_two().ilog2();
            let first_count = firsts.iter().chain(&known_firsts).max().map_or(0, |&last| u64::from(last) + 1);
            // The array is made anew each time, so it must be fuller than one of plain integers.
            let is_dense = is_dense(first_count << bits, self.expected.max(self.len() + firsts.len()) / 4);
            (self.packed, self.second_bits) = (IntIds::default(), if is_dense { bits } else { 31 });
            self.packed.expect(self.expected);
            self.insert(&mut known_firsts, &known_seconds, second_count);
        }
        let packed = self.pack(firsts, seconds);
        self.packed.insert(&packed, |pair| pair, firsts);
    }

    /// Replaces each of `firsts` by the id of its pair, or by [`MISSING`].
    pub fn find(&self, firsts: &mut [Id], seconds: &[Id]) {
        let packed = self.pack(firsts, seconds);
        self.packed.find(&packed, |pair| pair, firsts);
    }

    pub fn prepare_to_find(&mut self) {
        self.packed.prepare_to_find();
    }

    /// The first and the second half of each pair, in the order of their ids.
    pub fn halves(&self) -> (Vec<Id>, Vec<Id>) {
        let mask = (1 << self.second_bits) - 1;
        self.packed.values().iter().map(|pair| ((pair >> self.second_bits) as Id, (pair & mask) as Id)).unzip()
    }

    /// A pair with a missing half becomes negative, and no pair in the table is.
    fn pack(&self, firsts: &[Id], seconds: &[Id]) -> Vec<i64> {
        const { assert!(MISSING as i32 == -1) };
        let pair =
            |(&first, &second): (&Id, &Id)| i64::from(first as i32) << self.second_bits | i64::from(second as i32);
        firsts.iter().zip(seconds).map(pair).collect()
    }
}
