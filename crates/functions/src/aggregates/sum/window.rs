//! `sum` and `avg` over the frames of a window. Because sums are exact, a frame can slide, taking out the rows it
//! leaves.

use arrow::buffer::NullBuffer;
use baton_columns::{
    Column, Int, Ints, Kernels, is_stored_as_ints,
    simd::{self, Side},
    with_ints,
};

use super::result::{float_results, has_plain_results, plain_results, whole_results};
use crate::{
    Frames, Result, Signature,
    exact::{
        FloatSum, UnroundedSums, WideSum, float_terms,
        grid::{Grid, greatest_exponent},
        wide_terms,
    },
    ordering::fixed_ordinals,
    unrounded_sum_type, zip,
};

pub(super) fn over(call: &Signature, is_mean: bool, frames: &Frames, values: &Column) -> Result<Column> {
    if *values.data_type() == unrounded_sum_type() {
        let sums = UnroundedSums::new(values);
        return Ok(UnroundedSums::column(&running(
            frames,
            |_, _| {},
            |sum, row| sums.add_to(sum, row),
            FloatSum::clone,
        )));
    }
    let (earlier, is_fast) = (frames.earlier.as_ref(), frames.kernels == Kernels::Fast);
    let counts = plus(frames.counts(), earlier.map(|earlier| earlier.counts.ints().expect("counts are integers")));
    let nulls = Some(NullBuffer::new(simd::bits(&counts, |count| count > 0)));
    let counts = is_mean.then_some(&counts[..]);
    if values.data_type().is_floating() {
        let terms = float_terms(values)?;
        let step =
            |sum: &mut FloatSum, row: usize, sign| if sign > 0 { sum.add(terms[row]) } else { sum.remove(terms[row]) };

        let sums = match earlier {
            Some(earlier) => continued(frames, &terms, &UnroundedSums::new(earlier.sums)),
            None if is_fast
                && frames.distinct.is_none()
                && let Some(sums) = on_grid(frames, &terms) =>
            {
                sums
            }
            None => frames.slide(FloatSum::default(), step, FloatSum::round),
        };
        return float_results(call, sums, counts, nulls);
    }
    let earlier = earlier.map(|earlier| earlier.sums);
    if has_plain_results(call, is_mean)
        && is_fast
        && let Some(sums) = plain_sums(frames, values, earlier)
    {
        return plain_results(call, sums, counts, nulls);
    }
    let terms = wide_terms(values)?;
    let step =
        |sum: &mut WideSum, row: usize, sign| sum.add(if sign > 0 { terms[row] } else { terms[row].wrapping_neg() });
    let mut sums = frames.slide(WideSum::default(), step, |&sum| sum);
    sums.iter_mut().zip(earlier.map(wide_terms).transpose()?.unwrap_or_default()).for_each(|(sum, term)| sum.add(term));
    whole_results(call, &sums, counts, nulls)
}

fn plus(own: Vec<i64>, more: Option<&Ints>) -> Vec<i64> {
    let Some(more) = more else { return own };
    zip(&own, &more.to_buffer::<i64>(), |own, more| own + more)
}

/// The sum of each frame's integers and of its `earlier` one, if none can overflow.
fn plain_sums(frames: &Frames, values: &Column, earlier: Option<&Column>) -> Option<Vec<i64>> {
    let terms = values.ints().filter(|_| is_stored_as_ints(values.data_type()))?;
    let earlier = match earlier {
        Some(sums) => Some(fixed_ordinals(sums, false)?),
        None => None,
    };
    let size = |ints: &Ints| u128::from(ints.min().unsigned_abs().max(ints.max().unsigned_abs()));
    let fits = size(terms) * terms.len() as u128 + earlier.as_ref().map_or(0, size) < 1 << 63;
    fits.then(|| plus(with_ints!(terms, |terms| frames.sums(|row| terms[row].wide())), earlier.as_ref()))
}

/// The rounded sum of each frame, if every term lies on a grid. Plain additions and subtractions are then exact, so a
/// frame is the difference of two totals.
fn on_grid(frames: &Frames, terms: &[f64]) -> Option<Vec<f64>> {
    let valid = frames.nulls.map(|nulls| simd::blend(nulls.inner(), Side::Slots(terms), Side::Constant(0.0)));
    let terms = valid.as_deref().unwrap_or(terms);
    // The parts of any frame must fit in a float.
    let part_bits = 52 - u64::from(terms.len().max(4).next_power_of_two().ilog2());
    let grid = Grid::new(greatest_exponent(terms), part_bits).filter(|grid| !grid.with_remainder(terms).has_true())?;
    let (mut totals, mut total) = (Vec::with_capacity(terms.len() + 1), [0.0; 2]);
    totals.push(total);
    totals.extend(terms.iter().map(move |&term| {
        let [coarse, fine] = grid.split(term);
        total = [total[0] + coarse, total[1] + fine];
        total
    }));
    Some(frames.between(&totals, |start, end| (end[0] - start[0]) + (end[1] - start[1])))
}

/// The rounded sum of each frame and of its partition's `earlier` sum, which is unrounded.
fn continued(frames: &Frames, terms: &[f64], earlier: &UnroundedSums) -> Vec<f64> {
    let begin = |sum: &mut FloatSum, row| earlier.add_to(sum, row);
    let add = |sum: &mut FloatSum, row| {
        sum.add(if frames.nulls.is_none_or(|nulls| nulls.is_valid(row)) { terms[row] } else { 0.0 })
    };
    running(frames, begin, add, FloatSum::round)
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
