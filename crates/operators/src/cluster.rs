//! Sorts a prepared shard by the key that the loop groups or joins it by.
//!
//! This costs about as much as one iteration would. After it, every look-up of that key is next to the one before, and
//! a batch has a narrow range of keys. It changes only the speed: no operator takes the order on trust.

use std::ops::RangeInclusive;

use arrow::{array::Array, datatypes::DataType};
use baton_columns::{BATCH_ROWS, Batch, Column, Ints, Kernels, Selection, Values, hash_rows, simd, with_ints};

use crate::{
    Result,
    keys::{ColumnIds, PackedKeys, possible_values},
    long_batches,
    order::{Buckets, Direction, Order, batch_ordinals},
};

/// Bounds the memory that sorting takes.
const MOST_ROWS: usize = 4 << 20;

/// The rows of `batches` in compact batches, sorted by `key` within each stretch of up to [`MOST_ROWS`].
pub(crate) fn by_key(batches: &[Batch], key: &[(usize, bool)], kernels: Kernels) -> Result<Vec<Batch>> {
    cluster(batches, key, MOST_ROWS, BATCH_ROWS / 2..=BATCH_ROWS, kernels)
}

/// The same by as many of the `categories` as leave runs, those first that have the most uses for the fewest values.
/// A stretch fits in the cache, unless that would make the runs short.
pub(crate) fn by_categories(batches: &[Batch], categories: &[(usize, u64)]) -> Result<Vec<Batch>> {
    const STRETCH_ROWS: RangeInclusive<usize> = 8 * BATCH_ROWS..=32 * BATCH_ROWS;
    const RUN_ROWS: RangeInclusive<usize> = 8..=1024;
    const MANY_VALUES: usize = 1024;
    let Some(sample) = batches.iter().max_by_key(|batch| batch.rows()) else { return Ok(Vec::new()) };
    let count = |&(at, uses): &(usize, u64)| Some((possible_values(sample.column(at))?, uses, at));
    let mut counts = Vec::from_iter(categories.iter().filter_map(count));
    let price = |count: usize, uses: u64| (count > MANY_VALUES, 1024 * u64::from(count.ilog2() + 1) / uses, count);
    counts.sort_by_key(|&(count, uses, _)| price(count, uses));
    let all_rows: usize = batches.iter().map(Batch::rows).sum();
    let (most_rows, mut runs) = (all_rows.min(*STRETCH_ROWS.end()), 1);
    let key = Vec::from_iter(counts.into_iter().filter_map(|(count, _, at)| {
        runs = Some(runs * count).filter(|runs| runs * RUN_ROWS.start() <= most_rows)?;
        Some((at, false))
    }));
    let stretch_rows = (runs * RUN_ROWS.end()).clamp(*STRETCH_ROWS.start(), *STRETCH_ROWS.end());
    // Few rows keep the usual length, or some threads would get no batch.
    let longest = if all_rows < 2 * STRETCH_ROWS.start() { BATCH_ROWS } else { long_batches::rows_like(sample) };
    // A small subset gets a batch of its own, which its filter passes on whole.
    let lengths = BATCH_ROWS / 4..=longest;
    if key.is_empty() { Ok(batches.to_vec()) } else { cluster(batches, &key, stretch_rows, lengths, Kernels::Fast) }
}

fn cluster(
    batches: &[Batch],
    key: &[(usize, bool)],
    most_rows: usize,
    lengths: RangeInclusive<usize>,
    kernels: Kernels,
) -> Result<Vec<Batch>> {
    let (mut clustered, mut rest) = (Vec::new(), batches);
    while !rest.is_empty() {
        let rows_before = rest.iter().scan(0, |rows, batch| Some(std::mem::replace(rows, *rows + batch.rows())));
        let count = rows_before.take_while(|&rows| rows < most_rows).count();
        let stretch = rest.split_off(..count).expect("these were just counted");
        let column = |at: usize| joined(&Vec::from_iter(stretch.iter().map(|batch| batch.column(at).clone())));
        let columns: Vec<Column> = (0..stretch[0].columns().len()).map(column).collect::<Result<_>>()?;
        let all = Batch::new(columns, stretch.iter().map(Batch::rows).sum());
        let sorted = sorted_rows(&all, key, kernels)?;
        let mut rest = &sorted[..];
        while !rest.is_empty() {
            let rows = rest.split_off(..batch_rows(all.column(key[0].0), rest, &lengths)).expect("it has so many");
            let selection = Selection::new(rows.to_vec());
            // A key has few values in each batch now, and is best left with a dictionary of just those.
            let column = |(at, column): (usize, &Column)| match column.data_type() {
                DataType::Utf8 if key[0].0 != at => selected_texts(column, &selection),
                _ => column.take(&selection).compact(),
            };
            clustered.push(Batch::new(all.columns().iter().enumerate().map(column).collect(), rows.len()));
        }
    }
    Ok(clustered)
}

fn sorted_rows(all: &Batch, key: &[(usize, bool)], kernels: Kernels) -> Result<Vec<u32>> {
    let key = Vec::from_iter(key.iter().map(|&(at, descending)| ordinals(all.column(at), descending)));
    let ordinals = Batch::new(key.iter().map(|(column, _)| column.clone()).collect(), all.rows());
    let starts = (0..all.rows()).step_by(BATCH_ROWS);
    let slices: Vec<Batch> = starts.map(|start| ordinals.slice(start, BATCH_ROWS.min(all.rows() - start))).collect();
    if let Some(packed) = PackedKeys::of(&slices) {
        return Ok(packed.sorted_rows());
    }
    let mut order = Order::new(&Buckets::single(all.rows()), usize::MAX, kernels);
    order.refine(key)?;
    Ok(order.into_rows())
}

/// A column that sorts as this one does: if possible, integers that ascend.
fn ordinals(column: &Column, descending: bool) -> (Column, Direction) {
    let Some(mut ints) = batch_ordinals(column, false).filter(|_| !column.data_type().is_floating()) else {
        return (column.clone(), Direction { descending, ..Direction::ASCENDING });
    };
    if descending {
        ints = with_ints!(ints, |slots| Ints::bounded(simd::map(slots, |slot| !slot), !ints.max(), !ints.min()));
    }
    (Column::from_ints(DataType::Int64, ints, column.nulls().cloned()), Direction::ASCENDING)
}

/// How many of these sorted rows the next batch gets. It ends where `key` changes, if it then has one of these
/// `lengths`, so that a lane can punctuate after it.
fn batch_rows(key: &Column, rows: &[u32], lengths: &RangeInclusive<usize>) -> usize {
    let hash = |&row: &u32| hash_rows(&[key.slice(row as usize, 1)], 1)[0];
    let (first, most) = (hash(&rows[0]), rows.len().min(*lengths.end()));
    // A run that fills a usual batch is not worth mixing with the next.
    if most > BATCH_ROWS && hash(&rows[BATCH_ROWS]) == first {
        return rows[..most].partition_point(|row| hash(row) == first).max(BATCH_ROWS);
    }
    let Some(next) = rows.get(*lengths.end()).map(hash) else { return rows.len() };
    let end = rows[..*lengths.end()].partition_point(|row| hash(row) != next);
    if lengths.contains(&end) { end } else { *lengths.end() }
}

/// The rows of all parts. Texts get one dictionary, unless there are too many, and are then never copied.
fn joined(parts: &[Column]) -> Result<Column> {
    let are_constants = parts.iter().all(|part| part.as_constant().is_some());
    if parts[0].data_type() != &DataType::Utf8 || are_constants {
        return Ok(Column::concat(parts));
    }
    let entries = |part: &Column| match part.values() {
        Values::Dictionary(_, dictionary) => dictionary.values().len(),
        _ => part.rows(),
    };
    // With so few, `concat` merges the dictionaries itself.
    if parts.iter().all(|part| 16 * entries(part) <= part.rows()) {
        return Ok(Column::concat(parts));
    }
    let (mut texts, mut codes) = (ColumnIds::new(&DataType::Utf8, Kernels::Fast), Vec::new());
    for part in parts {
        codes.push(texts.insert_as_column(part)?);
        if texts.len() > BATCH_ROWS {
            return Ok(Column::concat(parts));
        }
    }
    let codes = Column::concat(&codes).ints().expect("codes are integers").clone();
    Ok(texts.values()?.take(&Selection::from_ints(codes, None)).materialise())
}

/// The selected texts. They keep the shard's dictionary, even where that has more texts than they have rows.
fn selected_texts(column: &Column, selection: &Selection) -> Column {
    let taken = column.take(selection);
    match taken.values() {
        Values::Dictionary(_, dictionary) if dictionary.values().len() <= 2 * taken.rows() => {
            Column::new(DataType::Utf8, taken.values().clone(), taken.nulls().cloned())
        }
        _ => taken.materialise(),
    }
}
