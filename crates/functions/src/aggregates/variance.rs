//! The variance and the standard deviation, of a sample and of a population.
//!
//! The textbook formula, `(n Σx² - (Σx)²) / (n (n - 1))`, loses every digit in floating point if the mean is large.
//! Here both sums are exact, the formula is evaluated in big integers, and only the result is rounded. So it is the
//! nearest `DOUBLE` to the true value, in any order of the rows.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, BinaryArray},
    buffer::NullBuffer,
    datatypes::DataType,
};
use baton_columns::{Column, Kernels, simd};
use num_bigint::{BigInt, BigUint};

use super::sum::FloatSums;
use crate::{
    Accumulator, Aggregate, Failure, Frames, Grouping, Result, Signature, Typing,
    exact::{FloatSum, float_terms},
};

pub(super) const FUNCTIONS: &[&dyn Aggregate] = &[
    &Variance { names: &["var_samp", "var", "variance", "var_sample"], is_sample: true, is_root: false },
    &Variance { names: &["var_pop", "var_population"], is_sample: false, is_root: false },
    &Variance { names: &["stddev_samp", "stddev"], is_sample: true, is_root: true },
    &Variance { names: &["stddev_pop"], is_sample: false, is_root: true },
];

/// Every `f64` is a whole multiple of 2 to this power.
const LEAST_EXPONENT: i64 = -1074;

#[derive(Clone, Copy)]
struct Variance {
    names: &'static [&'static str],
    is_sample: bool,
    is_root: bool,
}

impl Aggregate for Variance {
    fn name(&self) -> &'static str {
        self.names[0]
    }

    fn aliases(&self) -> &'static [&'static str] {
        &self.names[1..]
    }

    fn typing(&self) -> Typing {
        Typing::Own(|arguments| match arguments {
            [x] if x.is_numeric() || x.is_null() => {
                Ok(Signature { arguments: vec![DataType::Float64], result: DataType::Float64 })
            }
            _ => Err("one number"),
        })
    }

    fn failure(&self) -> Failure {
        Failure::Never
    }

    fn accumulator(&self, _: &Signature, kernels: Kernels) -> Box<dyn Accumulator> {
        let sums = std::array::from_fn(|_| FloatSums::new(false, kernels));
        Box::new(Moments { function: *self, groups: 0, sums, outliers: Vec::new() })
    }

    fn over_frames(&self, _: &Signature, frames: &Frames, arguments: &[Column]) -> Result<Column> {
        let values = float_terms(&arguments[0])?;
        let step = |(count, sums, outliers): &mut (i64, [FloatSum; 3], Outliers), row: usize, sign: i64| {
            *count += sign;
            for (sum, term) in sums.iter_mut().zip(terms(values[row])) {
                if sign > 0 { sum.add(term) } else { sum.remove(term) }
            }
            outliers.add(values[row], sign);
        };
        let read = |(count, sums, outliers): &(_, [_; 3], _)| self.result(*count, sums.each_ref(), outliers);
        Ok(column_of(frames.slide(Default::default(), step, read)))
    }

    fn has_small_state(&self, _: &Signature) -> bool {
        true
    }
}

impl Variance {
    /// From the sums of the [`terms`] of `count` values. As in DuckDB, a population of one has 0, whatever its value.
    fn result(&self, count: i64, sums: [&FloatSum; 3], outliers: &Outliers) -> Option<f64> {
        if count < 2 {
            return (count == 1 && !self.is_sample).then_some(0.0);
        }
        if !sums[0].round().is_finite() {
            return Some(f64::NAN);
        }
        if let Some(result) = self.of_whole_numbers(count, sums).filter(|_| outliers.0[1].bits() == 0) {
            return Some(result);
        }
        let sum = Dyadic(outliers.0[0].clone(), LEAST_EXPONENT).plus_sum(sums[0]);
        let squares = Dyadic(outliers.0[1].clone(), 2 * LEAST_EXPONENT).plus_sum(sums[1]).plus_sum(sums[2]);
        let Dyadic(spread, exponent) = Dyadic(squares.0 * count, squares.1).plus(Dyadic(-sum.0.pow(2), 2 * sum.1));
        let divisor = count as u128 * (count - i64::from(self.is_sample)) as u128;
        // With over 110 bits in the quotient, and an even exponent, its root has more than the 53 that are kept.
        let shift = (112 + i64::from(divisor.ilog2()) - spread.bits() as i64).max(0);
        let shift = shift + ((exponent - shift) & 1);
        let dividend = spread.magnitude() << shift;
        let quotient = &dividend / divisor;
        Some(if self.is_root {
            let root = quotient.sqrt();
            nearest(&root, (exponent - shift) / 2, root.pow(2) * divisor != dividend)
        } else {
            nearest(&quotient, exponent - shift, &quotient * divisor != dividend)
        })
    }

    /// The same result without big integers, if the group is small and its sums are whole numbers.
    fn of_whole_numbers(&self, count: i64, sums: [&FloatSum; 3]) -> Option<f64> {
        let whole = |sum: &FloatSum| {
            let (mut rest, value) = (sum.clone(), sum.round());
            (value.abs() < 1e15 && value.fract() == 0.0).then_some(())?;
            rest.remove(value);
            (rest.round() == 0.0).then_some(value as i128)
        };
        let divisor = u128::from(u16::try_from(count.checked_mul(count - i64::from(self.is_sample))?).ok()?);
        let spread = (whole(sums[1])? + whole(sums[2])?) * i128::from(count) - whole(sums[0])?.pow(2);
        let spread = u128::try_from(spread).ok()?;
        if spread == 0 {
            return Some(0.0);
        }
        // The quotient then has at least 111 bits, and its root 55. A last bit that is set stands for any fraction.
        let shift = spread.leading_zeros() & !1;
        let (quotient, is_exact) = ((spread << shift) / divisor, (spread << shift).is_multiple_of(divisor));
        let (result, is_exact, shift) = match self.is_root {
            true => (quotient.isqrt(), is_exact && quotient.isqrt().pow(2) == quotient, shift / 2),
            false => (quotient, is_exact, shift),
        };
        Some(libm::scalbn((result | u128::from(!is_exact)) as f64, -(shift as i32)))
    }
}

/// The sums of the values and of their squares, for each group.
struct Moments {
    function: Variance,
    groups: usize,
    /// One for each of the [`terms`].
    sums: [FloatSums; 3],
    /// Empty until there is an outlier.
    outliers: Vec<Outliers>,
}

impl Accumulator for Moments {
    fn width(&self) -> usize {
        3 * FloatSums::WIDTH + 2
    }

    fn needs_counts(&self) -> bool {
        true
    }

    fn reserve(&mut self, groups: usize) {
        self.sums.iter_mut().for_each(|sums| sums.reserve(groups));
    }

    fn resize(&mut self, groups: usize) {
        self.groups = groups;
        self.sums.iter_mut().for_each(|sums| sums.resize(groups));
    }

    fn update(&mut self, grouping: &Grouping, arguments: &[Column]) -> Result<()> {
        let values = float_terms(&arguments[0])?;
        if simd::bits(&values, is_outlier).has_true() {
            self.outliers.resize_with(self.groups, Outliers::default);
            grouping.each(&mut self.outliers, &values, |outliers, &value| outliers.add(value, 1));
        }
        self.sums
            .iter_mut()
            .zip(term_columns(&values, None))
            .try_for_each(|(sums, terms)| sums.update(grouping, &[terms]))
    }

    fn merge(&mut self, grouping: &Grouping, state: &[Column]) -> Result<()> {
        let (sums, outliers) = state.split_at(3 * FloatSums::WIDTH);
        for (at, column) in outliers
            .iter()
            .enumerate()
            .filter(|(_, column)| column.nulls().is_none_or(|nulls| nulls.null_count() < nulls.len()))
        {
            self.outliers.resize_with(self.groups, Outliers::default);
            grouping.each(&mut self.outliers, column.to_arrow()?.as_binary::<i32>(), |outliers, bytes| {
                outliers.0[at] += BigInt::from_signed_bytes_le(bytes.unwrap_or_default());
            });
        }
        self.sums
            .iter_mut()
            .zip(sums.chunks(FloatSums::WIDTH))
            .try_for_each(|(sums, state)| sums.merge(grouping, state))
    }

    fn into_state(self: Box<Self>, nulls: Option<NullBuffer>) -> Result<Vec<Column>> {
        let mut state = Vec::new();
        for sums in self.sums {
            state.extend(Box::new(sums).into_state(nulls.clone())?);
        }
        state.extend(Outliers::columns(self.outliers, self.groups));
        Ok(state)
    }

    fn state_of_rows(&self, arguments: &[Column]) -> Result<Vec<Column>> {
        let (values, mut state, mut outliers) = (float_terms(&arguments[0])?, Vec::new(), Vec::new());
        for (sums, terms) in self.sums.iter().zip(term_columns(&values, arguments[0].nulls())) {
            state.extend(sums.state_of_rows(&[terms])?);
        }
        for row in simd::bits(&values, is_outlier).set_indices() {
            outliers.resize_with(row + 1, Outliers::default);
            outliers[row].add(values[row], 1);
        }
        state.extend(Outliers::columns(outliers, values.len()));
        Ok(state)
    }

    fn into_results(self: Box<Self>, _: &Signature, counts: Option<Vec<i64>>, _: Option<NullBuffer>) -> Result<Column> {
        let none = Outliers::default();
        let result = |(group, count): (usize, i64)| {
            let sums = self.sums.each_ref().map(|sums| sums.of(group));
            self.function.result(count, sums, self.outliers.get(group).unwrap_or(&none))
        };
        Ok(column_of(counts.expect("it needs counts").into_iter().enumerate().map(result).collect()))
    }
}

fn column_of(results: Vec<Option<f64>>) -> Column {
    let nulls = results.iter().map(Option::is_some).collect();
    Column::from_floats(Vec::from_iter(results.into_iter().map(Option::unwrap_or_default)), Some(nulls))
}

/// The value, and two floats that add up to exactly its square. An outlier has zeros, and so has the square of a value
/// that is not finite.
#[inline(always)]
fn terms(value: f64) -> [f64; 3] {
    let value = if is_outlier(value) { 0.0 } else { value };
    let finite = if value.is_finite() { value } else { 0.0 };
    [value, finite * finite, finite.mul_add(finite, -(finite * finite))]
}

fn term_columns(values: &[f64], nulls: Option<&NullBuffer>) -> [Column; 3] {
    let terms =
        [simd::map(values, |x| terms(x)[0]), simd::map(values, |x| terms(x)[1]), simd::map(values, |x| terms(x)[2])];
    terms.map(|terms| Column::from_floats(terms, nulls.cloned()))
}

/// Whether it is so large or so small that floats may not hold its square exactly.
#[inline(always)]
fn is_outlier(value: f64) -> bool {
    (value.abs() > 1e120 && value.is_finite()) || (value.abs() < 1e-120 && value != 0.0)
}

/// The sum of the outliers, in units of 2^[`LEAST_EXPONENT`], and that of their squares, in the square of that unit.
#[derive(Default)]
struct Outliers([BigInt; 2]);

impl Outliers {
    fn add(&mut self, value: f64, times: i64) {
        if is_outlier(value) {
            let Dyadic(mantissa, exponent) = Dyadic::of(value);
            let units = mantissa << (exponent - LEAST_EXPONENT);
            self.0[1] += units.pow(2) * times;
            self.0[0] += units * times;
        }
    }

    /// Their part of the state of so many groups, of which they are the first.
    fn columns(mut all: Vec<Self>, groups: usize) -> [Column; 2] {
        if all.is_empty() {
            return [0, 1].map(|_| Column::null(&DataType::Binary, groups));
        }
        all.resize_with(groups, Self::default);
        let bytes = |at: usize| BinaryArray::from_iter_values(all.iter().map(|it| it.0[at].to_signed_bytes_le()));
        [0, 1].map(|at| Column::from_arrow(&(Arc::new(bytes(at)) as ArrayRef)))
    }
}

/// An integer times 2 to a power.
struct Dyadic(BigInt, i64);

impl Dyadic {
    fn of(finite: f64) -> Self {
        let exponent = (i64::from(libm::ilogb(finite)) - 52).max(LEAST_EXPONENT);
        Self((libm::scalbn(finite, -exponent as i32) as i64).into(), exponent)
    }

    fn plus(self, other: Self) -> Self {
        // A zero's exponent must not make the other number long.
        match (self.0.bits(), other.0.bits(), self.1.min(other.1)) {
            (0, ..) => other,
            (_, 0, _) => self,
            (.., least) => Self((self.0 << (self.1 - least)) + (other.0 << (other.1 - least)), least),
        }
    }

    /// Adds a finite sum, by taking its nearest float out of it until nothing is left.
    fn plus_sum(mut self, sum: &FloatSum) -> Self {
        let mut rest = sum.clone();
        loop {
            let term = rest.round();
            if term == 0.0 {
                return self;
            }
            rest.remove(term);
            self = self.plus(Self::of(term));
        }
    }
}

/// The float nearest to `whole * 2^exponent`, or to a little more if it `has_fraction`. Ties go to even. `whole` is
/// zero or has more than 53 bits.
fn nearest(whole: &BigUint, exponent: i64, has_fraction: bool) -> f64 {
    let Some(zeros) = whole.trailing_zeros() else { return 0.0 };
    let dropped = (whole.bits() as i64 - 53).max(LEAST_EXPONENT - exponent) as u64;
    let kept = u64::try_from(whole >> dropped).expect("it has at most 53 bits");
    let rounds_up = whole.bit(dropped - 1) && (has_fraction || zeros < dropped - 1 || kept % 2 == 1);
    libm::scalbn((kept + u64::from(rounds_up)) as f64, (exponent + dropped as i64) as i32)
}
