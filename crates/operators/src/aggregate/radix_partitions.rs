//! Groups that are too many for the cache, and whose rows come in no order.
//!
//! A table of them would miss the cache for each row, once for its key and once for each call. So the rows are only
//! collected, each as a partial group. Now and then they are split by their hash into **buckets** that do fit, and each
//! bucket is grouped by itself.

use baton_columns::{BATCH_ROWS, Batch, Column, Selection, hash_rows, is_stored_as_ints, simd};
use baton_functions::Grouping;

use super::{AggregateSpec, KEY_BYTES, call::Call, long_bytes};
use crate::{
    Result,
    keys::{ColumnIds, KeyTable, Words, number_words},
    order::Buckets,
};

const BUCKET_ROWS: usize = BATCH_ROWS / 2;
const MOST_BUCKETS: usize = 1 << 12;
/// Rows are split so many at a time, or so many for each bucket, as each piece has a fixed cost.
const SPLIT_ROWS: usize = 2 * BATCH_ROWS;
const PIECE_ROWS: usize = 256;
/// The rows are grouped when they take this much for each group, which is about what a table would; but not before they
/// have grown so many times since they were last grouped.
const GROUP_BYTES: usize = 128;
const GROWTH: usize = 4;

pub(super) struct RadixPartitions {
    /// For each column of the key that is not an integer, the ids that stand for its values. Not for a key's only
    /// column, whose ids would be the very table that is too large.
    ids: Vec<Option<ColumnIds>>,
    ids_bytes: usize,
    /// The key, with those ids, and then the state of each call.
    batches: Vec<Batch>,
    /// With the words that the keys will become.
    bytes: usize,
    most_bytes: usize,
}

/// The groups of one bucket.
pub(super) struct Groups {
    pub keys: Vec<Column>,
    pub calls: Vec<Call>,
    pub count: usize,
}

impl RadixPartitions {
    /// For about so many groups.
    pub fn new(spec: &AggregateSpec, groups: usize) -> Self {
        let types = spec.aggregation.keys.iter().map(|key| &key.data_type);
        let has_ids = |of| spec.aggregation.keys.len() > 1 && !is_stored_as_ints(of);
        let ids = types.map(|of| has_ids(of).then(|| ColumnIds::new(of, spec.kernels))).collect();
        Self { ids, ids_bytes: 0, batches: Vec::new(), bytes: 0, most_bytes: GROUP_BYTES * groups }
    }

    /// Takes partial groups: their keys, and then their states.
    pub fn add(&mut self, partials: &Batch) -> Result<()> {
        let mut columns = partials.columns().to_vec();
        for (column, ids) in columns.iter_mut().zip(&mut self.ids) {
            if let Some(ids) = ids {
                let (known, values) = (ids.len(), column.clone());
                *column = ids.insert_as_column(&values)?;
                self.ids_bytes += KEY_BYTES * (ids.len() - known) + long_bytes(&[values], ids.len() - known);
            }
        }
        self.keep(Batch::new(columns, partials.rows()));
        Ok(())
    }

    fn keep(&mut self, batch: Batch) {
        let batch = batch.materialise();
        self.bytes += batch.bytes() + size_of::<i64>() * batch.rows();
        self.batches.push(batch);
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes + self.ids_bytes
    }

    /// If it is full, leaves one row for each group, and gives their number.
    pub fn settle(&mut self, spec: &AggregateSpec) -> Result<Option<usize>> {
        if self.bytes < self.most_bytes {
            return Ok(None);
        }
        self.bytes = 0;
        for groups in grouped(spec, std::mem::take(&mut self.batches)) {
            self.keep(groups?.into_partials()?);
        }
        let groups: usize = self.batches.iter().map(Batch::rows).sum();
        self.most_bytes = (GROUP_BYTES * groups).max(GROWTH * self.bytes).max(self.most_bytes);
        Ok(Some(groups))
    }

    /// All its groups, a bucket at a time.
    pub fn into_groups(self, spec: &AggregateSpec) -> Result<impl Iterator<Item = Result<Groups>>> {
        let values = self.ids.iter().map(|ids| ids.as_ref().map(ColumnIds::values).transpose());
        let values = values.collect::<Result<Vec<_>>>()?;
        Ok(grouped(spec, self.batches).map(move |groups| {
            let mut groups = groups?;
            for (key, values) in groups.keys.iter_mut().zip(&values) {
                if let (Some(values), Some(ids)) = (values, key.ints()) {
                    *key = values.take(&Selection::from_ints(ids.clone(), None));
                }
            }
            Ok(groups)
        }))
    }
}

impl Groups {
    /// Their keys, and then their states.
    pub fn into_partials(self) -> Result<Batch> {
        let mut columns = self.keys;
        for call in self.calls {
            columns.extend(call.into_state()?);
        }
        Ok(Batch::new(columns, self.count))
    }
}

fn grouped(spec: &AggregateSpec, batches: Vec<Batch>) -> impl Iterator<Item = Result<Groups>> {
    let width = spec.aggregation.keys.len();
    let words = Words::of(&batches, width);
    split(batches, width, words.as_ref()).into_iter().filter(|pieces| !pieces.is_empty()).map(move |pieces| {
        let bucket = Batch::concat(&pieces);
        let (key, states) = bucket.columns().split_at(if words.is_some() { 1 } else { width });
        let (ids, keys) = match words.as_ref().zip(key[0].ints()) {
            Some((words, packed)) => {
                let (ids, distinct) = number_words(&packed.to_buffer());
                (ids, words.unpack(&distinct))
            }
            None => {
                let mut table = KeyTable::new(key.iter().map(Column::data_type), spec.kernels);
                table.expect(bucket.rows().min(BUCKET_ROWS));
                (table.insert(key, bucket.rows())?, table.into_keys()?)
            }
        };
        let (mut calls, count) = (spec.calls(0), keys[0].rows());
        Call::merge_all(&mut calls, &Grouping::Ids(ids), count, states)?;
        Ok(Groups { keys, calls, count })
    })
}

/// The pieces of each bucket. With `words`, one column of those takes the place of the key's `width` columns.
fn split(batches: Vec<Batch>, width: usize, words: Option<&Words>) -> Vec<Vec<Batch>> {
    let count = batches.iter().map(Batch::rows).sum::<usize>().div_ceil(BUCKET_ROWS).min(MOST_BUCKETS);
    let (mut buckets, mut batches) = (vec![Vec::new(); count], batches.into_iter().peekable());
    while batches.peek().is_some() {
        let (mut some, mut rows) = (Vec::new(), 0);
        while let Some(batch) = batches.next_if(|_| rows < SPLIT_ROWS.max(PIECE_ROWS * count)) {
            rows += batch.rows();
            some.push(batch);
        }
        let all = Batch::concat(&some);
        let (key, states) = all.columns().split_at(width);
        let key = words.map_or_else(|| key.to_vec(), |words| vec![words.pack(key, rows)]);
        // The lowest bits of a hash had no say in the shard.
        let targets = simd::map(&hash_rows(&key, rows), move |hash| (u32::from(hash as u16) * count as u32) >> 16);
        let Buckets { rows: order, starts } = Buckets::new(&targets, count);
        let sorted = Batch::new([&key[..], states].concat(), rows).take(&Selection::new(order)).materialise();
        for (pieces, ends) in buckets.iter_mut().zip(starts.windows(2)).filter(|(_, ends)| ends[0] < ends[1]) {
            pieces.push(sorted.slice(ends[0] as usize, (ends[1] - ends[0]) as usize));
        }
    }
    buckets
}
