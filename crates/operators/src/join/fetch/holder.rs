//! One worker's rows of a table that others fetch from, indexed by the join's key.

use std::sync::Arc;

use arrow::datatypes::DataType;
use baton_columns::{Batch, Column, Int, Ints, Iteration, RowPacking, Selection, simd, with_ints};
use baton_plan::Partitioning;

use super::{FetchSpec, Origin, Summary, directory::with_shifts, distinct::ints_of};
use crate::{Result, join::Index, keys::MISSING};

/// Every worker keeps the ranges of every other. Any further ones are joined to their neighbours.
const MOST_RANGES: usize = 256;

/// The matches of the keys in one request. No key is repeated in it.
#[derive(Clone, Debug)]
pub struct Answer {
    /// One column of integers: how many of the rows belong to each key, in the order of the request.
    pub counts: Batch,
    /// The rows of the first key, then those of the second, and so on. They have only the columns that the asker needs.
    pub rows: Batch,
}

impl Answer {
    /// Whether it can be the answer to a request of so many keys.
    pub fn fits(&self, keys: usize) -> bool {
        let [counts] = self.counts.columns() else { return false };
        let total = |counts: &Ints| with_ints!(counts, |counts| counts.iter().map(|count| count.wide()).sum::<i64>());
        let is_sound = |counts: &&Ints| counts.min() >= 0 && counts.max() <= i32::MAX.into();
        counts.rows() == keys && counts.ints().filter(is_sound).map(total) == Some(self.rows.rows() as i64)
    }
}

/// Answers the requests of all workers' lanes.
pub struct Holder {
    spec: Arc<FetchSpec>,
    /// Its rows are packed.
    index: Index,
    packing: RowPacking,
    summary: Summary,
}

impl Holder {
    pub(crate) fn new(spec: Arc<FetchSpec>, mut batches: Vec<Batch>, iteration: &Iteration) -> Result<Self> {
        if batches.is_empty() {
            batches.push(Batch::empty(&spec.schema));
        }
        let sent: Vec<usize> = (0..spec.origins.len()).filter(|&at| spec.origins[at] == Origin::Answer).collect();
        let piece = |rows: &Batch| {
            let key = Batch::new(spec.join.right_key.evaluate(rows, iteration)?, rows.rows());
            Ok((if spec.has_sorted_key { key.compact() } else { key }, rows.project(&sent)))
        };
        let mut pieces: Vec<(Batch, Batch)> = batches.iter().map(piece).collect::<Result<_>>()?;
        let mut ranges = Vec::new();
        if spec.has_sorted_key {
            // The rows of a sorted file are then in the order of their keys, and the index need not move them.
            pieces.sort_by_key(|(key, _)| bounds(key));
            if spec.partitioning == Partitioning::Range {
                ranges = ranges_of(pieces.iter().map(|(key, _)| bounds(key)));
            }
            let shifts: Vec<_> = with_shifts(&ranges).collect();
            for (key, _) in &mut pieces {
                let range = shifts.partition_point(|(_, greatest, _)| *greatest < bounds(key).0);
                *key = shifted(key.column(0), shifts.get(range).map_or(0, |(.., shift)| *shift));
            }
        }
        let (keys, rows): (Vec<_>, Vec<_>) = pieces.into_iter().unzip();
        let (packing, rows) = RowPacking::pack(&rows);
        let index = Index::build(&rows, Batch::concat(&keys).columns(), spec.join.kernels)?;
        let keys = if index.rows.rows() == 0 { 0 } else { index.keys.count() as u64 };
        let bytes = if spec.asks_for_existence { 0 } else { index.rows.bytes() + 4 * index.rows.rows() };
        Ok(Self { summary: Summary { keys, bytes: bytes as u64, ranges }, spec, index, packing })
    }

    /// What every worker needs for its [`super::Directory`].
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// Looks up the keys of one request.
    pub fn answer(&self, keys: &Batch) -> Result<Answer> {
        let Index { rows, keys: index, .. } = &self.index;
        let mut ids = index.find(keys.columns(), keys.rows(), self.spec.join.nulls_match)?;
        let counts = if index.is_unique() || self.spec.asks_for_existence {
            let counts = Ints::new(simd::map(&ids, |id| i8::from(id != MISSING)));
            if counts.min() == 0 {
                ids.retain(|&id| id != MISSING);
            }
            counts
        } else {
            let counts = Ints::new(Vec::from_iter(ids.iter().map(|&id| index.rows_of(id).len() as i32)));
            ids = ids.iter().flat_map(|&id| index.rows_of(id)).collect();
            counts
        };
        let counts = Batch::new(vec![Column::from_ints(DataType::Int32, counts, None)], keys.rows());
        Ok(Answer { counts, rows: self.packing.unpack(&rows.take(&Selection::new(ids))) })
    }
}

fn bounds(key: &Batch) -> (i64, i64) {
    let ints = ints_of(key.column(0));
    (ints.min(), ints.max())
}

/// Ranges that cover the bounds of all batches, which come in ascending order. A gap ends a range if another worker
/// could have as much as a batch in it.
fn ranges_of(bounds: impl Iterator<Item = (i64, i64)>) -> Vec<(i64, i64)> {
    let mut ranges: Vec<(i64, i64)> = Vec::new();
    for (least, greatest) in bounds {
        match ranges.last_mut() {
            Some((_, end)) if least <= end.saturating_add_unsigned(greatest.abs_diff(least) / 2).saturating_add(1) => {
                *end = greatest.max(*end);
            }
            _ => ranges.push((least, greatest)),
        }
    }
    let joined = ranges.chunks(ranges.len().div_ceil(MOST_RANGES));
    joined.map(|neighbours| (neighbours[0].0, neighbours[neighbours.len() - 1].1)).collect()
}

/// The keys as requests have them.
fn shifted(key: &Column, shift: i64) -> Batch {
    let ints = with_ints!(ints_of(key), |slots| simd::map(slots, move |slot| slot.wide().wrapping_sub(shift)));
    let ints = Ints::new(ints).narrowed();
    Batch::new(vec![Column::from_ints(DataType::Int64, ints, key.nulls().cloned())], key.rows())
}
