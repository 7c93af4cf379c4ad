//! Which workers to ask for a key.
//!
//! If the table is partitioned by hash, that is the owner of the key's shard. If it has stayed where it was read, it is
//! every worker with a range of keys that covers the key. Ranges may overlap, which costs time but loses no match.

use std::ops::Range;

use baton_columns::{Batch, Column, Int, Ints, Selection, hash_rows, shard_of, simd, with_ints};
use baton_plan::Partitioning;

use super::{FetchSpec, MatchCache, distinct::ints_of};
use crate::{keys::Id, order::Buckets};

/// What one worker holds of a table.
#[derive(Clone, Debug, Default)]
pub struct Summary {
    /// How many different keys it has.
    pub keys: u64,
    /// About the size of its answer to all of them.
    pub bytes: u64,
    /// If the table is partitioned by range: the least and the greatest key of each stretch of its keys. They ascend,
    /// and do not overlap.
    pub ranges: Vec<(i64, i64)>,
}

/// The positions of the keys that are in some requests, one request after another.
pub(super) enum Asked {
    Each(Vec<Id>),
    /// None is empty, and each is within one request.
    Stretches(Vec<Range<Id>>),
}

/// What all workers hold of a table.
pub struct Directory {
    /// By worker.
    summaries: Vec<Summary>,
    /// By shard.
    owners: Vec<usize>,
    /// The mean size of a key's matches.
    pub(super) bytes_per_key: usize,
    pub(super) window_bytes: usize,
    pub(super) cache: Option<Box<dyn MatchCache>>,
}

impl Directory {
    /// From each worker's summary and each shard's owner. A lane asks once its rows and their likely matches come to
    /// `window_bytes`.
    pub fn new(summaries: Vec<Summary>, owners: Vec<usize>, window_bytes: usize) -> Self {
        let total = |of: fn(&Summary) -> u64| summaries.iter().map(of).fold(0, u64::saturating_add);
        let bytes_per_key = total(|summary| summary.bytes).div_ceil(total(|summary| summary.keys).max(1)) as usize;
        Self { summaries, owners, bytes_per_key, window_bytes, cache: None }
    }

    /// Lanes look there before they ask anyone, and keep there what they are told.
    pub fn with_cache(self, cache: Option<Box<dyn MatchCache>>) -> Self {
        Self { cache, ..self }
    }

    /// The requests for some distinct keys, and which those are.
    pub(super) fn address(&self, spec: &FetchSpec, keys: &Batch) -> (Vec<(usize, Batch)>, Asked) {
        let mut requests = Vec::new();
        let holders = (0..self.summaries.len()).filter(|&worker| self.summaries[worker].keys > 0);
        let asked = match &spec.partitioning {
            Partitioning::Hash(parts) => {
                let hashes = hash_rows(keys.project(parts).columns(), keys.rows());
                let owner = |&hash| self.owners[shard_of(hash, self.owners.len())] as u32;
                let Buckets { rows, starts } =
                    Buckets::new(&Vec::from_iter(hashes.iter().map(owner)), self.summaries.len());
                let keys = if spec.has_sorted_key { int_keys(ints_of(keys.column(0)).clone()) } else { keys.clone() };
                let mut asked = Vec::with_capacity(keys.rows());
                for worker in holders {
                    let own = &rows[starts[worker] as usize..starts[worker + 1] as usize];
                    asked.extend(own);
                    requests.push((worker, keys.take(&Selection::new(own.to_vec()))));
                }
                Asked::Each(asked)
            }
            Partitioning::Range => {
                let mut stretches = Vec::new();
                for worker in holders {
                    let mut own = Vec::new();
                    for (least, greatest, shift) in with_shifts(&self.summaries[worker].ranges) {
                        with_ints!(ints_of(keys.column(0)), |keys| {
                            let first = keys.partition_point(|key| key.wide() < least);
                            let end = first + keys[first..].partition_point(|key| key.wide() <= greatest);
                            stretches.extend((first < end).then_some(first as Id..end as Id));
                            simd::extend(&mut own, &keys[first..end], move |key| key.wide().wrapping_sub(shift));
                        });
                    }
                    requests.push((worker, int_keys(Ints::new(own).narrowed())));
                }
                Asked::Stretches(stretches)
            }
        };
        requests.retain(|(_, keys)| keys.rows() > 0);
        (requests, asked)
    }
}

/// Each of a worker's ranges, with the sum of the gaps before it. Both the asker and the holder take that off the keys
/// of the range. A request then has no long steps, and several ranges of consecutive keys need no hash table.
pub(super) fn with_shifts(ranges: &[(i64, i64)]) -> impl Iterator<Item = (i64, i64, i64)> {
    let mut next = ranges.first().map_or(0, |(least, _)| *least);
    ranges.iter().map(move |&(least, greatest)| {
        let shift = least.wrapping_sub(next);
        next = greatest.wrapping_sub(shift).wrapping_add(1);
        (least, greatest, shift)
    })
}

fn int_keys(keys: Ints) -> Batch {
    let rows = keys.len();
    Batch::new(vec![Column::from_ints(arrow::datatypes::DataType::Int64, keys, None)], rows)
}
