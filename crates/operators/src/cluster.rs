//! Sorts a prepared shard by the key that the loop groups or joins it by.
//!
//! This costs about as much as one iteration would. After it, every look-up of that key is next to the one before, and
//! a batch has a narrow range of keys. It changes only the speed: no operator takes the order on trust.

use std::ops::RangeInclusive;

use arrow::{array::Array, datatypes::DataType};
use baton_columns::{BATCH_ROWS, Batch, Column, Ints, Kernels, Selection, Values, hash_rows, simd};

use baton_functions::ordering::bools_as_ints;

use crate::{
    Result,
    keys::{ColumnIds, PackedKeys, possible_values},
    order::{Buckets, Digits, Direction, Order},
};

/// Bounds the memory that sorting takes.
const MOST_ROWS: usize = 4 << 20;

/// The rows of `batches` in compact batches, sorted by `key` within each stretch of up to [`MOST_ROWS`].
pub(crate) fn by_key(batches: &[Batch], key: &[usize], kernels: Kernels) -> Result<Vec<Batch>> {
    cluster(batches, key, MOST_ROWS, kernels)
}

/// The same by as many of the `categories` as leave runs, those with the fewest values first. A stretch fits in the cache,
/// unless that would make the runs short.
pub(crate) fn by_categories(batches: &[Batch], categories: &[usize]) -> Result<Vec<Batch>> {
    const STRETCH_ROWS: RangeInclusive<usize> = 8 * BATCH_ROWS..=32 * BATCH_ROWS;
    const RUN_ROWS: RangeInclusive<usize> = 8..=1024;
    let Some(sample) = batches.iter().max_by_key(|batch| batch.rows()) else { return Ok(Vec::new()) };
    let count = |&at: &usize| Some((possible_values(sample.column(at))?, at));
    let mut counts = Vec::from_iter(categories.iter().filter_map(count));
    counts.sort_unstable();
    let (most_rows, mut runs) = (batches.iter().map(Batch::rows).sum::<usize>().min(*STRETCH_ROWS.end()), 1);
    let key = Vec::from_iter(counts.into_iter().map_while(|(count, at)| {
        runs = Some(runs * count).filter(|runs| runs * RUN_ROWS.start() <= most_rows)?;
        Some(at)
    }));
    let stretch_rows = (runs * RUN_ROWS.end()).clamp(*STRETCH_ROWS.start(), *STRETCH_ROWS.end());
    if key.is_empty() { Ok(batches.to_vec()) } else { cluster(batches, &key, stretch_rows, Kernels::Fast) }
}

fn cluster(batches: &[Batch], key: &[usize], most_rows: usize, kernels: Kernels) -> Result<Vec<Batch>> {
    let (mut clustered, mut rest) = (Vec::new(), batches);
    while !rest.is_empty() {
        let rows_before = rest.iter().scan(0, |rows, batch| Some(std::mem::replace(rows, *rows + batch.rows())));
        let count = rows_before.take_while(|&rows| rows < most_rows).count();
        let stretch = rest.split_off(..count).expect("these were just counted");
        let column = |at: usize| joined(&Vec::from_iter(stretch.iter().map(|batch| batch.column(at).clone())));
        let columns: Vec<Column> = (0..stretch[0].columns().len()).map(column).collect::<Result<_>>()?;
        let all = Batch::new(columns, stretch.iter().map(Batch::rows).sum());
        let sorted = sorted_rows(&all.project(key), kernels)?;
        let mut rest = &sorted[..];
        while let Some(rows) = rest.split_off(..batch_rows(all.column(key[0]), rest)).filter(|rows| !rows.is_empty()) {
            let selection = Selection::new(simd::map(rows, |row| row as u32));
            // A key has few values in each batch now, and is best left with a dictionary of just those.
            let column = |(at, column): (usize, &Column)| match column.data_type() {
                DataType::Utf8 if key.first() != Some(&at) => selected_texts(column, &selection),
                _ => column.take(&selection).compact(),
            };
            clustered.push(Batch::new(all.columns().iter().enumerate().map(column).collect(), rows.len()));
        }
    }
    Ok(clustered)
}

fn sorted_rows(key: &Batch, kernels: Kernels) -> Result<Vec<u64>> {
    let ordinals = Batch::new(key.columns().iter().map(ordinals).collect::<Result<_>>()?, key.rows());
    let starts = (0..key.rows()).step_by(BATCH_ROWS);
    let slices: Vec<Batch> = starts.map(|start| ordinals.slice(start, BATCH_ROWS.min(key.rows() - start))).collect();
    if let Some(packed) = PackedKeys::of(&slices) {
        return Ok(packed.sorted_rows());
    }
    let mut order = Order::new(&Buckets::single(key.rows()), usize::MAX, kernels);
    order.refine(ordinals.columns().iter().map(|column| (column.clone(), Direction::ASCENDING)))?;
    Ok(simd::map(&order.into_rows(), u64::from))
}

/// A column that sorts as this one does: integers, if it has a dictionary.
fn ordinals(column: &Column) -> Result<Column> {
    if let Some(bools) = column.bools() {
        return Ok(Column::from_ints(DataType::Int32, bools_as_ints(bools), column.nulls().cloned()));
    }
    let Values::Dictionary(codes, dictionary) = column.values() else { return Ok(column.clone()) };
    let texts = Column::new(DataType::Utf8, Values::Text(dictionary.values().clone()), None);
    let ranks = Digits::new(&texts, Direction::ASCENDING, Kernels::Fast)?.values;
    let ranks = Column::from_ints(DataType::Int32, Ints::new(simd::map(&ranks, |rank| rank as i32)).narrowed(), None);
    Ok(ranks.take(&Selection::from_ints(codes.clone(), column.nulls().cloned())).materialise())
}

/// How many of these sorted rows the next batch gets. It ends where `key` changes, unless that would leave it half
/// empty, so that a lane can punctuate after it.
fn batch_rows(key: &Column, rows: &[u64]) -> usize {
    let hash = |&row: &u64| hash_rows(&[key.slice(row as usize, 1)], 1)[0];
    let Some(next) = rows.get(BATCH_ROWS).map(hash) else { return rows.len() };
    let end = rows[..BATCH_ROWS].partition_point(|row| hash(row) != next);
    if end >= BATCH_ROWS / 2 { end } else { BATCH_ROWS }
}

/// The rows of all parts. Texts get one dictionary, unless there are too many, and are then never copied.
fn joined(parts: &[Column]) -> Result<Column> {
    let are_constants = parts.iter().all(|part| part.as_constant().is_some());
    if parts[0].data_type() != &DataType::Utf8 || are_constants {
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
