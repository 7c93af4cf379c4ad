//! The texts that a column's codes stand for.

use std::sync::{Arc, OnceLock};

use arrow::array::{Array, StringViewArray};
use baton_digest::Digest;
use hashbrown::{HashTable, hash_table::Entry};

use super::{Ints, gather};
use crate::hash::{hash_text, hash_texts};

/// At least one text, and no NULL. They are in no order, **may repeat**, and need not all be used by a row.
#[derive(Debug)]
pub struct Dictionary {
    values: StringViewArray,
    id: OnceLock<u128>,
    hashes: OnceLock<Vec<u64>>,
    longest: OnceLock<usize>,
}

impl Dictionary {
    /// A dictionary of these texts.
    pub fn new(values: StringViewArray) -> Arc<Self> {
        assert!(!values.is_empty() && values.null_count() == 0, "a dictionary has texts, and no NULL");
        Arc::new(Self { values, id: OnceLock::new(), hashes: OnceLock::new(), longest: OnceLock::new() })
    }

    /// The texts, by code.
    pub fn values(&self) -> &StringViewArray {
        &self.values
    }

    /// A digest of the texts in their order: the key under which to cache whatever is computed from them.
    pub fn id(&self) -> u128 {
        *self.id.get_or_init(|| {
            let mut bytes = Vec::with_capacity(self.values.len() * 16);
            for text in self.values.bytes_iter() {
                bytes.extend_from_slice(&(text.len() as u32).to_le_bytes());
                bytes.extend_from_slice(text);
            }
            Digest::of(&bytes).0
        })
    }

    /// The length of the longest text.
    pub(crate) fn longest(&self) -> usize {
        *self.longest.get_or_init(|| self.values.lengths().max().unwrap_or(0) as usize)
    }

    /// The texts that these codes stand for, each once and without a copy, and the codes as positions among those.
    pub(crate) fn used_by(&self, codes: &Ints) -> (Ints, StringViewArray) {
        let codes = codes.to_buffer::<i32>();
        let mut used = codes.to_vec();
        used.sort_unstable();
        used.dedup();
        let positions = Vec::from_iter(codes.iter().map(|code| used.partition_point(|other| other < code) as i32));
        (Ints::new(positions), gather::text(&self.values, &Ints::new(used)))
    }

    /// [`crate::hash_text`] of each text.
    pub fn hashes(&self) -> &[u64] {
        self.hashes.get_or_init(|| hash_texts(&self.values))
    }
}

/// Gives each distinct text a code, in the order in which they are first seen.
#[derive(Default)]
pub(super) struct DictionaryBuilder<'a> {
    codes: HashTable<u32>,
    texts: Vec<&'a str>,
}

impl<'a> DictionaryBuilder<'a> {
    pub fn code(&mut self, text: &'a str, hash: u64) -> i32 {
        let texts = &mut self.texts;
        match self.codes.entry(hash, |&code| texts[code as usize] == text, |&code| hash_text(texts[code as usize])) {
            Entry::Occupied(entry) => *entry.get() as i32,
            Entry::Vacant(entry) => {
                entry.insert(texts.len() as u32);
                texts.push(text);
                texts.len() as i32 - 1
            }
        }
    }

    pub fn len(&self) -> usize {
        self.texts.len()
    }

    /// The dictionary in ascending order, and the position in it of each code that was given out. Sorting makes the
    /// batches of one table likely to have the same dictionary.
    pub fn finish(self) -> (Arc<Dictionary>, Vec<i32>) {
        let mut order: Vec<usize> = (0..self.texts.len()).collect();
        order.sort_unstable_by_key(|&code| self.texts[code]);
        let mut positions = vec![0; order.len()];
        for (position, &code) in order.iter().enumerate() {
            positions[code] = position as i32;
        }
        let values = StringViewArray::from_iter_values(order.iter().map(|&code| self.texts[code]));
        (Dictionary::new(super::compact::detached_text(&values)), positions)
    }
}
