//! The window functions that only count rows, or pick one.

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_columns::{
    Column, Ints, Selection, Values,
    simd::{self, Side},
};

use super::{
    frame::Frames,
    layout::{Layout, zip},
};

/// Stands for no row, and is beyond every partition.
const NO_ROW: u32 = u32::MAX;
/// A shift by fewer rows moves the whole column.
const NEAR_ROWS: usize = 32;

pub(super) fn row_number(layout: &Layout) -> Column {
    counted_from(&layout.rows, layout.partitions.starts())
}

pub(super) fn rank(layout: &Layout) -> Column {
    counted_from(layout.peers.starts(), layout.partitions.starts())
}

pub(super) fn dense_rank(layout: &Layout) -> Column {
    counted_from(layout.peers.numbers(), &layout.first_groups())
}

pub(super) fn percent_rank(layout: &Layout) -> Column {
    fraction(layout, layout.peers.starts(), |rows| (rows - 1).max(1))
}

pub(super) fn cume_dist(layout: &Layout) -> Column {
    fraction(layout, layout.peers.ends(), |rows| rows)
}

/// The tiles differ by at most one row, and the larger ones come first.
pub(super) fn ntile(layout: &Layout, tiles: u64) -> Column {
    let mut numbers = Vec::with_capacity(layout.rows.len());
    for rows in layout.partitions.bounds().windows(2).map(|ends| (ends[1] - ends[0]) as usize) {
        let tiles = tiles.clamp(1, rows as u64) as usize;
        let (size, larger_tiles) = (rows / tiles, rows % tiles);
        for tile in 0..tiles {
            numbers.resize(numbers.len() + size + usize::from(tile < larger_tiles), tile as i32 + 1);
        }
    }
    Column::from_ints(DataType::Int64, Ints::new(numbers), None)
}

/// The value `offset` rows on, or the row's own default if that is outside its partition.
pub(super) fn shift(layout: &Layout, offset: i64, ignores_nulls: bool, values: &Column, defaults: &Column) -> Column {
    let (rows, distance) = (values.rows(), offset.unsigned_abs() as usize);
    if distance < rows.min(NEAR_ROWS)
        && !ignores_nulls
        && defaults.as_constant().is_some_and(|default| default.is_null())
        && matches!(values.values(), Values::Int(_) | Values::Float(_))
    {
        let first = if offset < 0 { rows - distance } else { distance };
        let moved = Column::concat(&[values.slice(first, rows - first), values.slice(0, first)]);
        let nulls = NullBuffer::union(moved.nulls(), Some(&layout.partitions.reaches(offset).into()));
        return Column::new(moved.data_type().clone(), moved.values().clone(), nulls);
    }
    let sources = step(&layout.rows, 0, offset, values.nulls().filter(|_| ignores_nulls));
    let is_inside = within(&sources, layout.partitions.starts(), layout.partitions.ends());
    if defaults.as_constant().is_some_and(|default| default.is_null()) {
        return pick(values, &sources, is_inside);
    }
    let own_defaults = simd::map(&layout.rows, move |row| rows as u32 + row);
    let sources = simd::blend(&is_inside, Side::Slots(&sources), Side::Slots(&own_defaults));
    Column::concat(&[values.clone(), defaults.clone()]).take(&Selection::new(sources))
}

/// The value at `position` of each frame, counted from 1, or from -1 at its end.
pub(super) fn nth_value(frames: &Frames, position: i64, ignores_nulls: bool, values: &Column) -> Column {
    let (edges, outside) = if position > 0 { (&frames.starts, -1) } else { (&frames.ends, 0) };
    let sources = step(edges, outside, position, values.nulls().filter(|_| ignores_nulls));
    pick(values, &sources, within(&sources, &frames.starts, &frames.ends))
}

/// The rows that are `count` steps from each of `origins`, plus `lead_in`. If given, only `valid` rows are a step.
fn step(origins: &[u32], lead_in: i64, count: i64, valid: Option<&NullBuffer>) -> Vec<u32> {
    let count = count.clamp(-i64::from(u32::MAX), u32::MAX.into());
    let Some(valid) = valid.filter(|_| count != 0) else {
        return simd::map(origins, move |origin| u32::try_from(i64::from(origin) + lead_in + count).unwrap_or(NO_ROW));
    };
    let rows: Vec<u32> = valid.inner().set_indices_u32().collect();
    let before = |end: i64| rows.partition_point(|&row| i64::from(row) < end) as i64;
    let source = |&origin: &u32| {
        let from = i64::from(origin) + lead_in;
        let at = if count > 0 { before(from + 1) - 1 } else { before(from) };
        usize::try_from(at + count).ok().and_then(|at| rows.get(at)).copied().unwrap_or(NO_ROW)
    };
    origins.iter().map(source).collect()
}

fn within(rows: &[u32], starts: &[u32], ends: &[u32]) -> BooleanBuffer {
    let is_less = |left, right| simd::zip_bits(Side::Slots(left), Side::Slots(right), rows.len(), |a: u32, b| a < b);
    &is_less(rows, ends) & &!&is_less(rows, starts)
}

/// The values of these rows, and NULL where there is none.
fn pick(values: &Column, rows: &[u32], is_row: BooleanBuffer) -> Column {
    let last = values.rows() as u32 - 1;
    values.take(&Selection::with_nulls(simd::map(rows, move |row| row.min(last)), Some(NullBuffer::new(is_row))))
}

/// For each row, its number where that of `firsts` is 1.
fn counted_from(numbers: &[u32], firsts: &[u32]) -> Column {
    Column::from_ints(DataType::Int64, Ints::new(zip(numbers, firsts, |own, first| (own - first + 1) as i32)), None)
}

/// The rows of each partition that come before `edges`, over what `whole` makes of all its rows.
fn fraction(layout: &Layout, edges: &[u32], whole: impl Fn(u32) -> u32) -> Column {
    let (starts, ends) = (layout.partitions.starts(), layout.partitions.ends());
    let (parts, wholes) =
        (zip(edges, starts, |edge, start| edge - start), zip(ends, starts, |end, start| whole(end - start)));
    Column::from_floats(zip(&parts, &wholes, |part, whole| f64::from(part) / f64::from(whole)), None)
}
