//! Lets a fetch use the matches that an earlier one has got for the same keys from the same table, in whatever run.
//!
//! The unit is a batch of rows, which is known by the digest of its keys. Its matches are kept row by row, so a prepared
//! table that passes them through shares their memory. That needs an integer key with at most one match for each row.

use arrow::datatypes::ToByteSlice;
use baton_columns::{Batch, Column, with_ints};
use baton_digest::Digester;

use super::{FetchSpec, Origin};

/// Where the matches from one table are kept, for one way of joining it.
pub trait MatchCache: Send + Sync {
    /// What [`Self::keep`] was given for these keys, if that had all these columns.
    fn get(&self, keys: u128, columns: &[usize]) -> Option<Batch>;

    /// `matches` has these `columns` of the table for each of the keys, and then whether the key has a match at all.
    /// Gives the same rows, as they should be passed on.
    fn keep(&self, keys: u128, columns: &[usize], matches: Batch) -> Batch;
}

/// A batch's place in a [`MatchCache`].
pub(super) struct Cached<'a> {
    cache: &'a dyn MatchCache,
    keys: u128,
    columns: Vec<usize>,
}

impl<'a> Cached<'a> {
    /// `keys` is from [`digest`].
    pub fn new(cache: &'a dyn MatchCache, spec: &FetchSpec, keys: u128) -> Self {
        let columns = (0..spec.origins.len()).filter(|&column| spec.origins[column] == Origin::Answer).collect();
        Self { cache, keys, columns }
    }

    /// The columns of the answers, and which rows have a match.
    pub fn get(&self) -> Option<(Batch, Column)> {
        self.cache.get(self.keys, &self.columns).map(apart)
    }

    pub fn keep(&self, answered: &Batch, has_match: Column) -> (Batch, Column) {
        let columns = answered.columns().iter().cloned().chain([has_match]).collect();
        apart(self.cache.keep(self.keys, &self.columns, Batch::new(columns, answered.rows())))
    }
}

/// Of a batch's keys, if their matches can be kept. Equal keys that are stored differently are only a miss.
pub(super) fn digest(spec: &FetchSpec, key: &Batch) -> Option<u128> {
    let column = spec.has_sorted_key.then(|| key.column(0))?;
    let mut digester = Digester::default();
    with_ints!(column.ints()?, |slots| digester.add(slots.to_byte_slice()));
    digester.add(&(key.rows() as u64).to_le_bytes());
    // A fetch that asks only whether there is a match never learns of a second one.
    digester.add(&[spec.asks_for_existence.into()]);
    if let Some(nulls) = column.nulls() {
        digester.add(Vec::from_iter(nulls.inner().bit_chunks().iter_padded()).to_byte_slice());
    }
    Some(digester.digest().0)
}

fn apart(matches: Batch) -> (Batch, Column) {
    let (has_match, answered) = matches.columns().split_last().expect("the last column says which rows have a match");
    (Batch::new(answered.to_vec(), matches.rows()), has_match.clone())
}
