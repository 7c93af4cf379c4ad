//! Aggregates over frames. Because sums are exact, a frame can slide, taking out the rows that it leaves.

use std::ops::Range;

use arrow::{buffer::NullBuffer, datatypes::DataType};
use baton_columns::{Column, Int, Ints, Kernels, is_stored_as_ints, simd, with_ints};
use baton_plan::{AggregateCall, AggregateFunction};

use super::{
    floats,
    frame::Frames,
    layout::{look_up, zip},
    position::{NO_ROW, pick},
};
use crate::{
    Result,
    keys::{Id, KeyTable},
    order::{Digits, Direction, fixed_ordinals},
    sum::{FloatSum, WideSum, float_results, float_terms, has_plain_results, plain_results, whole_results, wide_terms},
};

/// For each row, the exact sum and the count of further values that its frame has. Neither is NULL.
pub(super) struct Earlier<'a> {
    pub sums: &'a Column,
    pub counts: &'a Column,
}

/// The result of `call` over each frame. `count(*)` has no values.
pub(super) fn over(
    frames: &Frames,
    call: &AggregateCall,
    values: Option<&Column>,
    earlier: Option<Earlier>,
    kernels: Kernels,
) -> Result<Column> {
    use AggregateFunction::*;
    let sizes = || zip(&frames.starts, &frames.ends, |start, end| i64::from(end - start));
    let Some(values) = values else { return Ok(int64(sizes(), None)) };
    if matches!(call.function, Min | Max | BoolAnd | BoolOr) {
        return extremes(frames, values, matches!(call.function, Max | BoolOr), kernels);
    }
    if values.data_type() == &DataType::Utf8 && call.function == Sum {
        return Ok(floats::combine_unrounded(frames, values));
    }
    let distinct =
        call.distinct.then(|| KeyTable::of(std::slice::from_ref(values), values.rows(), kernels)).transpose()?;
    let slider = Slider { frames, nulls: values.nulls(), distinct: distinct.map(|(table, ids)| (ids, table.len())) };
    let counts = if values.nulls().is_none() && !call.distinct { sizes() } else { slider.sums(|_| 1) };
    if call.function == Count {
        return Ok(int64(counts, None));
    }
    let counts = plus(counts, earlier.as_ref().map(|earlier| earlier.counts.ints().expect("counts are integers")));
    let nulls = Some(NullBuffer::new(simd::bits(&counts, |count| count > 0)));
    let counts = (call.function == Avg).then_some(&counts[..]);
    if values.data_type().is_floating() {
        let terms = float_terms(values)?;
        let step =
            |sum: &mut FloatSum, row: usize, sign| if sign > 0 { sum.add(terms[row]) } else { sum.remove(terms[row]) };
        let is_fast = kernels == Kernels::Fast && !call.distinct;
        let sums = match earlier {
            Some(earlier) => floats::continued(frames, &terms, values.nulls(), earlier.sums),
            None if is_fast && let Some(sums) = floats::on_grid(frames, &terms, values.nulls()) => sums,
            None => slider.slide(FloatSum::default(), step, FloatSum::round),
        };
        return float_results(call, sums, counts, nulls);
    }
    let earlier = earlier.map(|earlier| earlier.sums);
    if has_plain_results(call)
        && kernels == Kernels::Fast
        && let Some(sums) = slider.plain_sums(values, earlier)
    {
        return plain_results(call, sums, counts, nulls);
    }
    let terms = wide_terms(values)?;
    let step =
        |sum: &mut WideSum, row: usize, sign| sum.add(if sign > 0 { terms[row] } else { terms[row].wrapping_neg() });
    let mut sums = slider.slide(WideSum::default(), step, |&sum| sum);
    sums.iter_mut().zip(earlier.map(wide_terms).transpose()?.unwrap_or_default()).for_each(|(sum, term)| sum.add(term));
    whole_results(call, &sums, counts, nulls)
}

fn plus(own: Vec<i64>, more: Option<&Ints>) -> Vec<i64> {
    let Some(more) = more else { return own };
    zip(&own, &more.to_buffer::<i64>(), |own, more| own + more)
}

fn int64(values: Vec<i64>, nulls: Option<NullBuffer>) -> Column {
    Column::from_ints(DataType::Int64, Ints::new(values), nulls)
}

/// Moves from each frame to the next. That is linear in all, as frames hardly ever move backwards.
struct Slider<'a> {
    frames: &'a Frames,
    nulls: Option<&'a NullBuffer>,
    /// For `DISTINCT`, the id of each row's value, and how many ids there are.
    distinct: Option<(Vec<Id>, usize)>,
}

impl Slider<'_> {
    /// The sum of each frame's integers and of its `earlier` one, if none can overflow.
    fn plain_sums(&self, values: &Column, earlier: Option<&Column>) -> Option<Vec<i64>> {
        let terms = values.ints().filter(|_| is_stored_as_ints(values.data_type()))?;
        let earlier = match earlier {
            Some(sums) => Some(fixed_ordinals(sums, Direction::ASCENDING)?),
            None => None,
        };
        let size = |ints: &Ints| u128::from(ints.min().unsigned_abs().max(ints.max().unsigned_abs()));
        let fits = size(terms) * terms.len() as u128 + earlier.as_ref().map_or(0, size) < 1 << 63;
        fits.then(|| plus(with_ints!(terms, |terms| self.sums(|row| terms[row].wide())), earlier.as_ref()))
    }

    /// The sum of `term` of each frame's values. No sum of them may overflow.
    fn sums(&self, term: impl Fn(usize) -> i64) -> Vec<i64> {
        if self.distinct.is_some() {
            return self.slide(0, |sum, row, sign| *sum += sign * term(row), |&sum| sum);
        }
        let (mut totals, mut total) = (vec![0; self.frames.starts.len() + 1], 0);
        for (row, slot) in totals[1..].iter_mut().enumerate() {
            total += term(row) * i64::from(self.nulls.is_none_or(|nulls| nulls.is_valid(row)));
            *slot = total;
        }
        zip(&look_up(&totals, &self.frames.ends), &look_up(&totals, &self.frames.starts), |end, start| end - start)
    }

    /// Calls `step` with 1 for each value that enters and with -1 for each that leaves, and `read` for each frame.
    fn slide<S, R: Copy>(
        &self,
        mut total: S,
        mut step: impl FnMut(&mut S, usize, i64),
        read: impl Fn(&S) -> R,
    ) -> Vec<R> {
        let mut copies = vec![0; self.distinct.as_ref().map_or(0, |(_, count)| *count)];
        let mut apply = |total: &mut S, rows: Range<u32>, sign: i64| {
            for row in rows.map(|row| row as usize).filter(|&row| self.nulls.is_none_or(|nulls| nulls.is_valid(row))) {
                if let Some((ids, _)) = &self.distinct {
                    let copies = &mut copies[ids[row] as usize];
                    *copies += sign;
                    if *copies != sign.max(0) {
                        continue;
                    }
                }
                step(total, row, sign);
            }
        };
        let (mut held, mut result) = (0..0, read(&total));
        let advance = |frame: Range<u32>| {
            if frame != held {
                apply(&mut total, held.end..frame.end, 1);
                apply(&mut total, frame.start..held.start, 1);
                apply(&mut total, held.start..frame.start, -1);
                apply(&mut total, frame.end..held.end, -1);
                (held, result) = (frame, read(&total));
            }
            result
        };
        self.frames.iter().map(advance).collect()
    }
}

/// The least or the greatest value of each frame, from a tree in which each node names the best row below it.
fn extremes(frames: &Frames, values: &Column, is_max: bool, kernels: Kernels) -> Result<Column> {
    let digits = Digits::new(values, Direction { descending: is_max, ..Direction::BY_BITS }, kernels)?.values;
    let better = |a: u32, b: u32| if digits[b as usize] < digits[a as usize] { b } else { a };
    let rows = values.rows();
    let mut tree: Vec<u32> = (0..rows as u32).chain(0..rows as u32).collect();
    for node in (1..rows).rev() {
        tree[node] = better(tree[2 * node], tree[2 * node + 1]);
    }
    let (mut held, mut best) = (0..0, None);
    let search = |frame: Range<u32>| {
        // A frame that has only grown at its end keeps its best row so far.
        if frame.start != held.start || frame.end < held.end {
            (held, best) = (frame.start..frame.start, None);
        }
        let (mut low, mut high) = (rows + held.end as usize, rows + frame.end as usize);
        while low < high {
            for node in [(low % 2 == 1).then_some(low), (high % 2 == 1).then_some(high - 1)].into_iter().flatten() {
                best = Some(best.map_or(tree[node], |best| better(best, tree[node])));
            }
            (low, high) = (low.div_ceil(2), high / 2);
        }
        held = frame;
        best.unwrap_or(NO_ROW)
    };
    let sources: Vec<u32> = frames.iter().map(search).collect();
    Ok(pick(values, &sources, simd::bits(&sources, |row| row != NO_ROW)))
}
