//! Which rows a window function sees. Rows are numbered in the window's order.

use std::cmp::Ordering;

use arrow::{
    array::{Array, ArrayRef, AsArray, make_comparator},
    buffer::BooleanBuffer,
    compute::{SortOptions, cast},
    datatypes::{DataType, Decimal256Type, Float64Type, Int64Type, IntervalMonthDayNanoType, i256},
};
use baton_columns::{Column, Ints, Kernels, interval_steps, simd};
use baton_functions::{decimal_scale, ordering::canonical};
use baton_plan::EvalError;
use baton_types::shifted_instants;
use datafusion_common::ScalarValue;
use datafusion_expr::{WindowFrame, WindowFrameBound, WindowFrameUnits};

use super::layout::{Layout, look_up, zip};

/// So many edges are found together.
const BLOCK_ROWS: usize = 16;

/// The one `ORDER BY` value that a `RANGE` frame with an offset measures, in the window's order.
pub(super) struct RangeKey {
    pub values: ArrayRef,
    pub options: SortOptions,
    pub kernels: Kernels,
}

/// Whether `frame` needs a [`RangeKey`].
pub(super) fn measures_values(frame: &WindowFrame) -> bool {
    let has_offset = |bound: &WindowFrameBound| !bound.is_unbounded() && *bound != WindowFrameBound::CurrentRow;
    frame.units == WindowFrameUnits::Range && (has_offset(&frame.start_bound) || has_offset(&frame.end_bound))
}

/// The frame of each row. It may be empty, but it never ends before it starts.
pub(super) struct Frames {
    pub starts: Vec<u32>,
    pub ends: Vec<u32>,
}

impl Frames {
    pub fn new(frame: &WindowFrame, layout: &Layout, key: Option<&RangeKey>) -> Result<Self, EvalError> {
        let starts = edges(frame.units, &frame.start_bound, Side::Start, layout, key)?;
        let ends = edges(frame.units, &frame.end_bound, Side::End, layout, key)?;
        Ok(Self { ends: zip(&ends, &starts, u32::max), starts })
    }

    /// Empties each frame that has fewer rows, or is not wanted.
    pub fn guarded(self, least_rows: u32, is_wanted: &BooleanBuffer) -> Self {
        let ends = zip(&self.starts, &self.ends, |start, end| if end - start < least_rows { start } else { end });
        Self { ends: simd::blend(is_wanted, simd::Side::Slots(&ends), simd::Side::Slots(&self.starts)), ..self }
    }
}

/// A start is the first row inside the frame, and an end the first one past it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Side {
    Start = 0,
    End = 1,
}

fn edges(
    units: WindowFrameUnits,
    bound: &WindowFrameBound,
    side: Side,
    layout: &Layout,
    key: Option<&RangeKey>,
) -> Result<Vec<u32>, EvalError> {
    match (steps(units, bound)?, key) {
        (Some(0..), _) if bound.is_unbounded() => Ok(layout.partitions.ends().to_vec()),
        (Some(_), _) if bound.is_unbounded() => Ok(layout.partitions.starts().to_vec()),
        (Some(steps), _) => Ok(counted(units, steps, side, layout)),
        (None, Some(key)) => measured(key, bound, side, layout),
        (None, None) => Err(EvalError::Invalid("RANGE with an offset needs one ORDER BY column".into())),
    }
}

/// How many rows, or groups of peers, a bound is ahead of each row. `None` if it is [`measured`].
pub(super) fn steps(units: WindowFrameUnits, bound: &WindowFrameBound) -> Result<Option<i64>, EvalError> {
    let Some((offset, is_ahead)) = offset_of(bound) else { return Ok(Some(0)) };
    let count = match units {
        _ if offset.is_null() => None,
        WindowFrameUnits::Range => return Ok(None),
        _ => cast(&offset.to_array()?, &DataType::Int64)?.as_primitive::<Int64Type>().iter().flatten().next(),
    };
    let count = count.unwrap_or(i64::MAX).min(u32::MAX.into());
    Ok(Some(if is_ahead { count } else { -count }))
}

/// With whether it is ahead.
fn offset_of(bound: &WindowFrameBound) -> Option<(&ScalarValue, bool)> {
    match bound {
        WindowFrameBound::CurrentRow => None,
        WindowFrameBound::Preceding(offset) => Some((offset, false)),
        WindowFrameBound::Following(offset) => Some((offset, true)),
    }
}

/// The edge that is `steps` rows, or groups of peers, from each row.
fn counted(units: WindowFrameUnits, steps: i64, side: Side, layout: &Layout) -> Vec<u32> {
    let step = |from: &[u32], least: &[u32], most: &[u32]| match steps + side as i64 {
        0 => from.to_vec(),
        steps @ ..0 => zip(from, least, move |from, least| (i64::from(from) + steps).max(least.into()) as u32),
        steps => zip(from, most, move |from, most| (i64::from(from) + steps).min(most.into()) as u32),
    };
    match (units, steps, side) {
        (WindowFrameUnits::Rows, 0, Side::End) => simd::map(&layout.rows, |row| row + 1),
        (WindowFrameUnits::Rows, ..) => step(&layout.rows, layout.partitions.starts(), layout.partitions.ends()),
        (_, 0, Side::Start) => layout.peers.starts().to_vec(),
        (_, 0, Side::End) => layout.peers.ends().to_vec(),
        _ => {
            look_up(layout.peers.bounds(), &step(layout.peers.numbers(), &layout.first_groups(), &layout.end_groups()))
        }
    }
}

/// The edge at which the key differs from each row's by the offset of `bound`. The NULLs have their peers for neighbours.
pub(super) fn measured(
    key: &RangeKey,
    bound: &WindowFrameBound,
    side: Side,
    layout: &Layout,
) -> Result<Vec<u32>, EvalError> {
    let (offset, is_ahead) = offset_of(bound).expect("it is not counted");
    let (offset, adds) = (offset.to_array()?, is_ahead != key.options.descending);
    if let Some(edges) = merged(key, &offset, is_ahead, side, layout) {
        return Ok(edges);
    }
    if let Some((places, offset)) = whole_places(key, &offset) {
        let offset = if is_ahead { offset } else { -offset };
        let is_null = |place: i128| place == i128::MIN || place == i128::MAX;
        let target = |row: usize| if is_null(places[row]) { places[row] } else { places[row] + offset };
        return Ok(search(layout, side, |other, row| places[other].cmp(&target(row))));
    }
    let (values, targets) = shifted(&key.values, &offset, adds)?;
    Ok(search(layout, side, make_comparator(&canonical(&values), &canonical(&targets), key.options)?))
}

/// The same for integers without NULLs. The partitions are laid far enough apart along one line, so that all edges are found
/// in one merge. It takes a few rows at once, whose edges are counts of the places that come before them.
fn merged(key: &RangeKey, offset: &ArrayRef, is_ahead: bool, side: Side, layout: &Layout) -> Option<Vec<u32>> {
    let (values, offset) = whole_numbers(key, offset).filter(|_| key.values.null_count() == 0)?;
    let stride = values.max().checked_sub(values.min())?.checked_add(offset.checked_abs()?)?.checked_add(1)?;
    stride.checked_mul(layout.partitions.bounds().len() as i64)?;
    let (flip, first) = if key.options.descending { (-1, !values.max()) } else { (0, values.min()) };
    let bases = simd::map(layout.partitions.numbers(), move |number| i64::from(number) * stride);
    let mut places = zip(&values.to_buffer::<i64>(), &bases, move |value, base| (value ^ flip) - first + base);
    let (rows, reach) = (places.len(), if is_ahead { offset } else { -offset } + side as i64);
    // The last block is filled up with the last row.
    places.resize(rows.next_multiple_of(BLOCK_ROWS), places[rows - 1]);
    let mut edges = Vec::with_capacity(places.len());
    simd::vectorised(
        #[inline(always)]
        |_| {
            let mut first = 0;
            for block in places.as_chunks::<BLOCK_ROWS>().0 {
                let (targets, mut counts) = (block.map(|place| place + reach), [first as i64; BLOCK_ROWS]);
                // If the compiler knew that the last lane always counts, it would take the vector apart.
                let last = std::hint::black_box(targets[BLOCK_ROWS - 1]);
                for &place in places[first..rows].iter().take_while(|&&place| place < last) {
                    counts.iter_mut().zip(&targets).for_each(|(count, &target)| *count += i64::from(place < target));
                }
                first = counts[BLOCK_ROWS - 1] as usize;
                edges.extend(counts.map(|count| count as u32));
            }
        },
    );
    edges.truncate(rows);
    Some(edges)
}

/// `compare(other, row)` tells whether `other` is before, at or after the bound of `row`. Each search starts from the
/// last edge, which it seldom is far from.
fn search(layout: &Layout, side: Side, compare: impl Fn(usize, usize) -> Ordering) -> Vec<u32> {
    let (starts, ends) = (layout.partitions.starts(), layout.partitions.ends());
    let (mut edges, mut edge) = (Vec::with_capacity(starts.len()), 0);
    for peers in layout.peers.bounds().windows(2) {
        let row = peers[0] as usize;
        let is_before = |other: u32| match compare(other as usize, row) {
            Ordering::Equal => side == Side::End,
            order => order.is_lt(),
        };
        edge = starts[row].max(edge);
        while edge < ends[row] && is_before(edge) {
            edge += 1;
        }
        // Adding months to a time can overtake an earlier one, at the end of a month.
        while edge > starts[row] && !is_before(edge - 1) {
            edge -= 1;
        }
        edges.resize(peers[1] as usize, edge);
    }
    edges
}

/// For an integer key, numbers that ascend along the order, with the NULLs beyond any offset; and the offset.
fn whole_places(key: &RangeKey, offset: &ArrayRef) -> Option<(Vec<i128>, i128)> {
    let (ints, offset) = whole_numbers(key, offset)?;
    let (sign, null) =
        (if key.options.descending { -1 } else { 1 }, if key.options.nulls_first { i128::MIN } else { i128::MAX });
    let place = |(row, &value): (usize, &i64)| if key.values.is_null(row) { null } else { sign * i128::from(value) };
    Some((ints.to_buffer::<i64>().iter().enumerate().map(place).collect(), offset.into()))
}

/// The key's values and the offset, if they are integers or count days or ticks, and the fast kernels may be used.
fn whole_numbers(key: &RangeKey, offset: &ArrayRef) -> Option<(Ints, i64)> {
    let ints = |array| Column::from_arrow(array).ints().cloned();
    let offset = match offset.as_primitive_opt::<IntervalMonthDayNanoType>() {
        _ if key.kernels == Kernels::Plain => None,
        Some(interval) => interval_steps(key.values.data_type(), interval.value(0)),
        None if key.values.data_type().is_integer() && offset.data_type().is_integer() => Some(ints(offset)?.get(0)),
        None => None,
    };
    offset.and_then(|offset| Some((ints(&key.values)?, offset)))
}

/// The values, and the values plus or minus `offset`, in a type in which that cannot overflow.
fn shifted(values: &ArrayRef, offset: &ArrayRef, adds: bool) -> Result<(ArrayRef, ArrayRef), EvalError> {
    let data_type = values.data_type();
    if data_type.is_floating() {
        let values = cast(values, &DataType::Float64)?;
        let offset = cast(offset, &DataType::Float64)?.as_primitive::<Float64Type>().value(0);
        let offset = if adds { offset } else { -offset };
        let targets = values.as_primitive::<Float64Type>().unary::<_, Float64Type>(|value| value + offset);
        return Ok((values, std::sync::Arc::new(targets)));
    }
    if data_type.is_numeric() {
        let scale = |data_type| decimal_scale(data_type).unwrap_or(0);
        let wide = DataType::Decimal256(76, scale(data_type).max(scale(offset.data_type())));
        let values = cast(values, &wide)?;
        let offset: i256 = cast(offset, &wide)?.as_primitive::<Decimal256Type>().value(0);
        let offset = if adds { offset } else { offset.wrapping_neg() };
        let targets = values.as_primitive::<Decimal256Type>().unary::<_, Decimal256Type>(|v| v.wrapping_add(offset));
        return Ok((values, std::sync::Arc::new(targets.with_data_type(wide))));
    }
    let (instants, targets) = shifted_instants(values, offset, !adds)?;
    Ok((std::sync::Arc::new(instants), std::sync::Arc::new(targets)))
}
