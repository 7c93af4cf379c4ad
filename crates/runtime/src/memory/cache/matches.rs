//! Keeps the columns that joins have fetched from other workers, for later runs that ask the same table for the same
//! keys. They count as cached columns, but stay in memory only.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use arrow::datatypes::{DataType, Field, Schema};
use baton_columns::Batch;
use baton_operators::MatchCache;
use baton_plan::FetchFingerprint;
use baton_protocol::Digest;

use super::{Extent, Key};
use crate::memory::{Memory, SpillBuffer, Stored, spill_buffer::Counted};

/// For one fetch of a plan. An entry's fields are named by the fingerprints of the table's columns.
pub(crate) struct FetchedMatches {
    pub memory: Arc<Memory>,
    pub fingerprint: FetchFingerprint,
}

impl FetchedMatches {
    fn key(&self, keys: u128, columns: Digest) -> Key {
        Key { fingerprint: self.fingerprint.rows, extent: Extent::Matches(Digest(keys), columns) }
    }

    fn names(&self, columns: &[usize]) -> Vec<String> {
        let names = columns.iter().map(|&column| Digest(self.fingerprint.columns[column]).to_string());
        names.chain(["has_match".into()]).collect()
    }
}

impl MatchCache for FetchedMatches {
    fn get(&self, keys: u128, columns: &[usize]) -> Option<Batch> {
        let (cache, all) = (&self.memory.cache, self.key(keys, Digest(0))..=self.key(keys, Digest(u128::MAX)));
        let candidates = Vec::from_iter(cache.entries.lock().by_key.range(all).map(|(key, _)| *key));
        let with_columns = |key| {
            let part = cache.get(key)?.pop()?;
            let positions = self.names(columns).into_iter().map(|name| part.schema().index_of(&name).ok());
            Some(part.spill_buffers[0].batch()?.project(&positions.collect::<Option<Vec<_>>>()?))
        };
        let matches = candidates.into_iter().find_map(with_columns)?;
        cache.reused_matches.fetch_add(matches.rows() as u64, Relaxed);
        Some(matches)
    }

    fn keep(&self, keys: u128, columns: &[usize], matches: Batch) -> Batch {
        let cached = matches.columns().iter().map(|column| Some(self.memory.cache_column(column)?.0));
        let cached = (!matches.is_too_wide()).then(|| cached.collect::<Option<Vec<_>>>()).flatten();
        let Some(cached) = cached.map(|columns| Batch::new(columns, matches.rows())) else { return matches };
        let names = self.names(columns);
        let key = self.key(keys, Digest::of_parts(&names));
        let schema = Schema::new(Vec::from_iter(names.into_iter().map(|name| Field::new(name, DataType::Null, true))));
        let rows = SpillBuffer::in_memory(cached.clone(), cached.bytes(), Counted::new(0, &self.memory.held_bytes));
        self.memory.cache.keep(key, vec![Stored::new(Arc::new(schema), vec![rows])]);
        cached
    }
}
