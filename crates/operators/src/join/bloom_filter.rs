//! Rules most keys out before they are looked up, for a join in which few rows have a match: one with the claims that
//! are already queued, say.

use std::sync::{
    OnceLock,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use baton_columns::{Batch, Column, hash_rows, simd};

use super::index::Keys;
use crate::{
    Result,
    keys::{Id, MISSING},
};

/// So one absent key in 32 or more passes.
const BITS_PER_KEY: usize = 32;
/// The bits of more keys would not stay in the cache.
const MOST_KEYS: usize = 256 << 10;

/// A Bloom filter of the keys of an index, with one hash. It is made once enough look-ups have missed to pay for that.
#[derive(Default)]
pub(super) struct BloomFilter {
    misses: AtomicUsize,
    words: OnceLock<Vec<u32>>,
}

impl BloomFilter {
    /// As [`Keys::find`]. `own_key` gives the index's own keys.
    pub fn find(
        &self,
        keys: &Keys,
        key: &Batch,
        nulls_match: bool,
        own_key: impl FnOnce() -> Result<Vec<Column>>,
    ) -> Result<Vec<Id>> {
        if let Some(words) = self.words.get() {
            let last = words.len() - 1;
            // SAFETY: the position is at most `last`.
            let word = move |hash: u64| unsafe { *words.get_unchecked(hash as usize >> 5 & last) };
            let passed =
                simd::bits(&hash_rows(key.columns(), key.rows()), move |hash| word(hash) >> (hash % 32) & 1 == 1);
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

/// The low bits of a hash choose the bit. Its high ones are alike in all keys of a shard.
fn words(key: &[Column], count: usize) -> Vec<u32> {
    let mut words = vec![0; (count * BITS_PER_KEY / 32).next_power_of_two()];
    let last = words.len() - 1;
    hash_rows(key, key[0].rows()).into_iter().for_each(|hash| words[hash as usize >> 5 & last] |= 1 << (hash % 32));
    words
}
