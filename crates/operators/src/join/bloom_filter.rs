//! Rules most keys out before they are looked up, for a join in which few rows have a match: one with the claims that
//! are already queued, say.

use std::sync::{
    OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use arrow::buffer::BooleanBuffer;
use baton_columns::{
    Batch, Column, Int, hash_rows,
    simd::{self, Side},
    with_ints,
};

use super::index::Keys;
use crate::{
    Result,
    keys::{Id, MISSING},
};

/// So about one absent key in 200 passes, or fewer.
const BITS_PER_KEY: usize = 32;
/// The bits of more keys would not stay in the cache.
const MOST_KEYS: usize = 256 << 10;

/// A Bloom filter of the keys of an index, with two bits of one word for each. It is made once enough look-ups have missed to pay for that.
#[derive(Default)]
pub(super) struct BloomFilter {
    misses: AtomicUsize,
    words: OnceLock<Vec<u32>>,
}

impl BloomFilter {
    /// The rows that may have a match, once it has been made.
    pub fn passed(&self, key: &[Column]) -> Option<BooleanBuffer> {
        let words = self.words.get()?;
        let (hashes, shift) = (hashes(key), shift(words));
        let found = simd::gather(words, &hashes, move |hash| hash >> shift);
        let has_bits = move |word: u32, hash: u32| !word & bits(hash, shift) == 0;
        let passed = simd::zip_bits(Side::Slots(&found), Side::Slots(&hashes), hashes.len(), has_bits);
        // What is under a NULL may be anything.
        Some(key.iter().filter_map(Column::nulls).fold(passed, |passed, valid| &passed | &!valid.inner()))
    }

    /// As [`Keys::find`]. `own_key` gives the index's own keys.
    pub fn find(
        &self,
        keys: &Keys,
        key: &Batch,
        nulls_match: bool,
        own_key: impl FnOnce() -> Result<Vec<Column>>,
    ) -> Result<Vec<Id>> {
        if let Some(passed) = self.passed(key.columns()) {
            let (rest, mut ids) = (key.filter(&passed), vec![MISSING; key.rows()]);
            let found = keys.find(rest.columns(), rest.rows(), nulls_match)?;
            passed.set_indices().zip(found).for_each(|(row, id)| ids[row] = id);
            return Ok(ids);
        }
        let ids = keys.find(key.columns(), key.rows(), nulls_match)?;
        let misses = ids.iter().filter(|&&id| id == MISSING).count();
        if 8 * misses >= 7 * ids.len()
            && keys.count() <= MOST_KEYS
            && self.misses.fetch_add(misses, Relaxed) + misses >= 2 * keys.count()
        {
            let own = own_key()?;
            self.words.get_or_init(|| words(&own, keys.count()));
        }
        Ok(ids)
    }
}

fn words(key: &[Column], count: usize) -> Vec<u32> {
    let mut words = vec![0; (count * BITS_PER_KEY / 32).next_power_of_two().max(2)];
    let shift = shift(&words);
    hashes(key).into_iter().for_each(|hash| words[(hash >> shift) as usize] |= bits(hash, shift));
    words
}

/// Only their high bits are mixed well. One multiplication in 32 bits is what every set of vector instructions has.
fn hashes(key: &[Column]) -> Vec<u32> {
    let mix = |value: u64| (value as u32 ^ (value >> 32) as u32).wrapping_mul(0x9e37_79b1);
    match key {
        [only] => with_ints!(only.ints().expect("it is an integer"), |ints| simd::map(ints, move |int| mix(
            int.wide() as u64
        ))),
        _ => simd::map(&hash_rows(key, key[0].rows()), mix),
    }
}

/// So many bits of a hash are below those that choose its word.
fn shift(words: &[u32]) -> u32 {
    u32::BITS - words.len().ilog2()
}

#[inline(always)]
fn bits(hash: u32, shift: u32) -> u32 {
    1 << (hash >> (shift - 5) & 31) | 1 << (hash >> (shift - 10) & 31)
}
