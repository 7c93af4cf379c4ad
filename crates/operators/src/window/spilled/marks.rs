//! A bit for each row of a spilled window, which can be counted and searched.

use std::ops::Range;

use arrow::{array::BooleanBufferBuilder, buffer::BooleanBuffer};

pub(super) struct Marks {
    bits: BooleanBuffer,
    /// Each 64 bits, after the number that are set before them. The last is never full.
    words: Vec<(u32, u64)>,
}

impl Marks {
    pub fn new(mut bits: BooleanBufferBuilder) -> Self {
        let (bits, mut before) = (bits.finish(), 0);
        let chunks = bits.bit_chunks();
        let counted = |word: u64| {
            before += word.count_ones();
            (before - word.count_ones(), word)
        };
        Self { words: chunks.iter().chain([chunks.remainder_bits()]).map(counted).collect(), bits }
    }

    pub fn slice(&self, rows: Range<u32>) -> BooleanBuffer {
        self.bits.slice(rows.start as usize, rows.len())
    }

    /// How many are set before this row, which may be any number.
    pub fn before(&self, row: i64) -> i64 {
        let row = row.clamp(0, self.bits.len() as i64) as usize;
        let (before, word) = self.words[row / 64];
        (before + (word & ((1 << (row % 64)) - 1)).count_ones()).into()
    }

    /// The row with the mark that has so many before it. That is -1 before the first, and the number of rows after the last.
    pub fn row_of(&self, number: i64) -> i64 {
        let Some(at) = self.words.partition_point(|(before, _)| i64::from(*before) <= number).checked_sub(1) else {
            return -1;
        };
        let (before, mut word) = self.words[at];
        (0..(number - i64::from(before)).min(64)).for_each(|_| word &= word.wrapping_sub(1));
        (64 * at + word.trailing_zeros() as usize).min(self.bits.len()) as i64
    }

    /// Where the marks begin stretches: for each of these `rows`, where the stretch begins that is so many `steps` from its own.
    pub fn bounds(&self, rows: Range<u32>, steps: i64) -> Vec<i64> {
        let mut last = None;
        let bound = |row: u32| {
            let number = self.before(i64::from(row) + 1) - 1 + steps;
            last = last.filter(|(known, _)| *known == number).or_else(|| Some((number, self.row_of(number))));
            last.map_or(0, |(_, row)| row)
        };
        rows.map(bound).collect()
    }
}
