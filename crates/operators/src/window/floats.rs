//! Exact sums of floats over frames, where there is a better way than to slide.

use arrow::buffer::NullBuffer;
use baton_columns::{
    Column,
    simd::{self, Side},
};

use super::{
    frame::Frames,
    layout::{look_up, zip},
};
use crate::sum::{FloatSum, Grid, unrounded};

/// The rounded sum of each frame, if every term lies on a grid. Plain additions and subtractions are then exact, so a
/// frame is the difference of two totals.
pub(super) fn on_grid(frames: &Frames, terms: &[f64], nulls: Option<&NullBuffer>) -> Option<Vec<f64>> {
    let valid = nulls.map(|nulls| simd::blend(nulls.inner(), Side::Slots(terms), Side::Constant(0.0)));
    let terms = valid.as_deref().unwrap_or(terms);
    let grid = Grid::new(terms).filter(|grid| !grid.with_remainder(terms).has_true())?;
    let (mut totals, mut total) = (vec![[0.0; 2]; terms.len() + 1], [0.0; 2]);
    for (slot, &term) in totals[1..].iter_mut().zip(terms) {
        grid.add(&mut total, term);
        *slot = total;
    }
    let (ends, starts) = (look_up(&totals, &frames.ends), look_up(&totals, &frames.starts));
    Some(zip(&ends, &starts, |end, start| (end[0] - start[0]) + (end[1] - start[1])))
}

/// The rounded sum of each frame and of its partition's `earlier` sum, which is unrounded.
pub(super) fn continued(frames: &Frames, terms: &[f64], nulls: Option<&NullBuffer>, earlier: &Column) -> Vec<f64> {
    let earlier = earlier.text().expect("unrounded sums are texts");
    let begin = |sum: &mut FloatSum, row| sum.add_unrounded(earlier.value(row));
    let add =
        |sum: &mut FloatSum, row| sum.add(if nulls.is_none_or(|nulls| nulls.is_valid(row)) { terms[row] } else { 0.0 });
    running(frames, begin, add, FloatSum::round)
}

/// The unrounded sum of each frame's unrounded sums.
pub(super) fn combine_unrounded(frames: &Frames, sums: &Column) -> Column {
    let sums = sums.text().expect("unrounded sums are texts");
    let add = |sum: &mut FloatSum, row| sum.add_unrounded(sums.value(row));
    unrounded(running(frames, |_, _| {}, add, FloatSum::clone))
}

/// Calls `read` for each frame. They all start with their partition, for whose first row `begin` is called.
fn running<R>(
    frames: &Frames,
    begin: impl Fn(&mut FloatSum, usize),
    add: impl Fn(&mut FloatSum, usize),
    read: impl Fn(&FloatSum) -> R,
) -> Vec<R> {
    let (mut sum, mut end, mut results) = (FloatSum::default(), 0, Vec::with_capacity(frames.starts.len()));
    for (row, frame) in frames.iter().enumerate() {
        if frame.start as usize == row {
            (sum, end) = (FloatSum::default(), frame.start);
            begin(&mut sum, row);
        }
        (end..frame.end).for_each(|row| add(&mut sum, row as usize));
        end = frame.end;
        results.push(read(&sum));
    }
    results
}
