//! Sorts or numbers the keys of many batches at once, when each key fits in one word.
//!
//! With all rows at hand the bounds of each column are known, so no hash table has to grow, and every pass over the rows
//! is sequential.

use baton_columns::{
    Batch, Column, Ints,
    simd::{self, Side},
};

use super::{Id, Words};
use crate::order::{Buckets, radix};

/// A bit for each possible key is used while that takes no more memory than sorting would.
const MOST_BITS_PER_ROW: usize = 64;

/// Keys of so few bits are sorted in one pass.
const MOST_COUNTED_BITS: u32 = 14;

/// A bucket has at least so many rows on average, and is told by at most so many bits.
const BUCKET_ROWS: usize = 2048;
const MOST_LEADING_BITS: u32 = 10;

/// The keys of some batches of integers. The first column is the most significant, and NULL is the greatest value.
pub(crate) struct PackedKeys {
    /// With their columns in reverse, as [`Words`] wants them.
    batches: Vec<Batch>,
    words: Words,
    rows: usize,
    /// What it takes to number the rows.
    row_bits: u32,
}

impl PackedKeys {
    /// `None` unless the keys are integers that fit in a word beside the number of a row.
    pub fn of(keys: &[Batch]) -> Option<Self> {
        let reversed: Vec<usize> = (0..keys.first()?.columns().len()).rev().collect();
        let batches: Vec<Batch> = keys.iter().map(|batch| batch.project(&reversed)).collect();
        let (words, rows) = (Words::of(&batches, reversed.len())?, keys.iter().map(Batch::rows).sum::<usize>());
        let row_bits = rows.next_power_of_two().ilog2();
        (words.bits() + row_bits <= u64::BITS).then_some(Self { batches, words, rows, row_bits })
    }

    /// The rows of all batches, counted from the first, in the order of their keys.
    pub fn sorted_rows(&self) -> Vec<u32> {
        if self.words.bits() <= MOST_COUNTED_BITS {
            let mut keys = Vec::with_capacity(self.rows);
            self.packed().for_each(|words| simd::extend(&mut keys, &words, |word| word as u32));
            return Buckets::new(&keys, 1 << self.words.bits()).rows;
        }
        let mask = (1 << self.row_bits) - 1;
        simd::map(&self.sorted(), move |word| (word & mask) as u32)
    }

    /// For each batch, the rank of each row's key among the distinct keys; and those, ascending.
    pub fn number(&self) -> (Vec<Vec<Id>>, Vec<Column>) {
        let is_dense = 1 << self.words.bits() <= MOST_BITS_PER_ROW * self.rows;
        let (ids, distinct) = if is_dense { self.number_by_bits() } else { self.number_by_sorting() };
        (ids, self.words.unpack(&distinct).into_iter().rev().collect())
    }

    fn packed(&self) -> impl Iterator<Item = Vec<i64>> {
        self.batches.iter().map(|batch| self.words.words(batch.columns(), batch.rows()))
    }

    /// Each key with its row below it. They are dealt into buckets by their leading bits, and each bucket is sorted within
    /// the cache. So there is only one large array, and the first touch of fresh memory is much of the cost.
    fn sorted(&self) -> Vec<u64> {
        let leading_bits = (self.rows / BUCKET_ROWS).max(1).ilog2().min(MOST_LEADING_BITS).min(self.words.bits());
        let (bits, row_bits) = (self.words.bits() - leading_bits, self.row_bits);
        // Counting two places up leaves, after the words have been dealt out, each start one place down.
        let mut starts = vec![0; (1 << leading_bits) + 2];
        if leading_bits == 0 {
            starts[2] = self.rows;
        } else {
            self.packed().for_each(|words| words.iter().for_each(|word| starts[(word >> bits) as usize + 2] += 1));
        }
        (2..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        let (mut all, mut row) = (vec![0; self.rows], 0);
        for words in self.packed() {
            for word in words {
                let next = &mut starts[(word >> bits) as usize + 1];
                all[*next] = (word as u64) << row_bits | row;
                (*next, row) = (*next + 1, row + 1);
            }
        }
        let mut spare = Vec::new();
        starts.windows(2).for_each(|ends| radix::sort(&mut all[ends[0]..ends[1]], &mut spare, row_bits, bits));
        all
    }

    fn number_by_sorting(&self) -> (Vec<Vec<Id>>, Vec<i64>) {
        let (mut sorted, mut ids, mask) = (self.sorted(), vec![0; self.rows], (1 << self.row_bits) - 1);
        // The distinct keys overwrite the words that have been read.
        let (mut latest, mut previous) = (0, sorted[0] >> self.row_bits);
        for at in 0..sorted.len() {
            let (key, row) = (sorted[at] >> self.row_bits, sorted[at] & mask);
            latest += usize::from(std::mem::replace(&mut previous, key) != key);
            (ids[row as usize], sorted[latest]) = (latest as Id, key);
        }
        sorted.truncate(latest + 1);
        let mut rest = &ids[..];
        let of_batch = |batch: &Batch| rest.split_off(..batch.rows()).expect("each row has an id").to_vec();
        (self.batches.iter().map(of_batch).collect(), sorted.into_iter().map(|key| key as i64).collect())
    }

    fn number_by_bits(&self) -> (Vec<Vec<Id>>, Vec<i64>) {
        // For each 32 possible keys: a bit for each, and above those the number of keys before them.
        let mut ranks = vec![0u64; (1usize << self.words.bits()).div_ceil(32)];
        for words in self.packed() {
            let places = simd::map(&words, |word| word >> 5);
            simd::asking_ahead(&ranks, &places).zip(&words).for_each(|(place, word)| ranks[place] |= 1 << (word & 31));
        }
        let mut distinct = Vec::with_capacity(ranks.iter().map(|bits| bits.count_ones() as usize).sum());
        for (rank, first) in ranks.iter_mut().zip((0..).step_by(32)) {
            let mut bits = std::mem::replace(rank, *rank | (distinct.len() as u64) << 32);
            while bits != 0 {
                distinct.push(first + i64::from(bits.trailing_zeros()));
                bits &= bits - 1;
            }
        }
        let id = |word: i64, rank: u64| (rank >> 32) as Id + (rank as u32 & ((1 << (word & 31)) - 1)).count_ones();
        let ids = |words: Vec<i64>| {
            let places = Ints::bounded(simd::map(&words, |word| word >> 5), 0, ranks.len() as i64 - 1);
            simd::zip(Side::Slots(&words), Side::Slots(&places.look_up(&ranks)), words.len(), id)
        };
        (self.packed().map(ids).collect(), distinct)
    }
}
