//! The window functions that only count rows, or pick one.

use std::ops::Range;

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_columns::{Column, Ints, Selection};

use super::layout::{Layout, Place};

pub(super) fn row_number(layout: &Layout) -> Column {
    numbers(layout, |place| place.row - place.partition.start + 1)
}

pub(super) fn rank(layout: &Layout) -> Column {
    numbers(layout, |place| place.peers.start - place.partition.start + 1)
}

pub(super) fn dense_rank(layout: &Layout) -> Column {
    numbers(layout, |place| place.group - place.groups.start + 1)
}

pub(super) fn percent_rank(layout: &Layout) -> Column {
    let share = |place: &Place| {
        f64::from(place.peers.start - place.partition.start) / (place.partition.len() - 1).max(1) as f64
    };
    Column::from_floats(layout.map(share), None)
}

pub(super) fn cume_dist(layout: &Layout) -> Column {
    let share = |place: &Place| f64::from(place.peers.end - place.partition.start) / place.partition.len() as f64;
    Column::from_floats(layout.map(share), None)
}

/// The tiles differ by at most one row, and the larger ones come first.
pub(super) fn ntile(layout: &Layout, tiles: u64) -> Column {
    numbers(layout, |place| {
        let (row, rows) = (place.row - place.partition.start, place.partition.len() as u32);
        let tiles = tiles.clamp(1, rows.into()) as u32;
        let (size, larger_tiles) = (rows / tiles, rows % tiles);
        1 + if row < larger_tiles * (size + 1) { row / (size + 1) } else { (row - larger_tiles) / size }
    })
}

/// The value `offset` rows on, or the row's own default if that is outside its partition.
pub(super) fn shift(layout: &Layout, offset: i64, ignores_nulls: bool, values: &Column, defaults: &Column) -> Column {
    let steps = Steps::over(values, ignores_nulls);
    let source = |place: &Place| steps.take(place.row.into(), offset).filter(|row| place.partition.contains(row));
    if defaults.as_constant().is_some_and(|default| default.is_null()) {
        return pick(values, &layout.map(source));
    }
    let sources = layout.map(|place| source(place).unwrap_or(values.rows() as u32 + place.row));
    Column::concat(&[values.clone(), defaults.clone()]).take(&Selection::new(sources))
}

/// The value at `position` of each frame, counted from 1, or from -1 at its end.
pub(super) fn nth_value(frames: &[Range<u32>], position: i64, ignores_nulls: bool, values: &Column) -> Column {
    let steps = Steps::over(values, ignores_nulls);
    let source = |frame: &Range<u32>| {
        let from = if position > 0 { i64::from(frame.start) - 1 } else { frame.end.into() };
        steps.take(from, position).filter(|row| frame.contains(row))
    };
    pick(values, &frames.iter().map(source).collect::<Vec<_>>())
}

/// The rows that count as a step, if not all do.
struct Steps(Option<Vec<u32>>);

impl Steps {
    fn over(values: &Column, ignores_nulls: bool) -> Self {
        let valid = values.nulls().filter(|_| ignores_nulls);
        Self(valid.map(|valid| valid.valid_indices().map(|row| row as u32).collect()))
    }

    /// The row that is `count` steps after `from`, or before it.
    fn take(&self, from: i64, count: i64) -> Option<u32> {
        let Some(rows) = self.0.as_ref().filter(|_| count != 0) else {
            return u32::try_from(from.saturating_add(count)).ok();
        };
        let before = |end: i64| rows.partition_point(|&row| i64::from(row) < end) as i64;
        let at = if count > 0 { before(from + 1) - 1 } else { before(from) };
        rows.get(usize::try_from(at.saturating_add(count)).ok()?).copied()
    }
}

/// The values of these rows, and NULL where there is none.
pub(super) fn pick(values: &Column, rows: &[Option<u32>]) -> Column {
    let nulls = NullBuffer::new(BooleanBuffer::collect_bool(rows.len(), |at| rows[at].is_some()));
    values.take(&Selection::with_nulls(rows.iter().map(|row| row.unwrap_or(0)).collect(), Some(nulls)))
}

fn numbers(layout: &Layout, number: impl Fn(&Place) -> u32) -> Column {
    Column::from_ints(DataType::Int64, Ints::new(layout.map(|place| number(place) as i32)), None)
}
