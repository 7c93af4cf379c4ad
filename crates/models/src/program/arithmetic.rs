//! Functions of one row's values, over a column. They also fold constants, so that folding changes no bit.

use std::ops::{Add, Div, Mul, Sub};

use baton_columns::simd::slice_kernel;
use serde::{Deserialize, Serialize};

use super::dense::Multiplied;

/// A tree after a scaler takes the same way as in training only if each step is rounded as it was then.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Precision {
    Single,
    Double,
}

impl Precision {
    pub fn round(self, value: f64) -> f64 {
        if self == Self::Single { f64::from(value as f32) } else { value }
    }
}

/// Floats of either precision.
#[derive(Serialize, Deserialize)]
pub(crate) struct Numbers(Vec<f32>, Vec<f64>);

impl Numbers {
    pub fn new(values: impl Iterator<Item = f64>, precision: Precision) -> Self {
        match precision {
            Precision::Single => Self(values.map(|it| it as f32).collect(), Vec::new()),
            Precision::Double => Self(Vec::new(), values.collect()),
        }
    }
}

pub(crate) trait Real:
    Multiplied + Into<f64> + PartialOrd + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self>
{
    const PRECISION: Precision;
    fn of(value: f64) -> Self;
    fn among(numbers: &Numbers) -> &[Self];
}

impl Real for f32 {
    const PRECISION: Precision = Precision::Single;

    #[inline(always)]
    fn of(value: f64) -> Self {
        value as f32
    }

    fn among(numbers: &Numbers) -> &[Self] {
        &numbers.0
    }
}

impl Real for f64 {
    const PRECISION: Precision = Precision::Double;

    #[inline(always)]
    fn of(value: f64) -> Self {
        value
    }

    fn among(numbers: &Numbers) -> &[Self] {
        &numbers.1
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Op {
    Abs,
    Sqrt,
    Truncate,
    Exp,
    Log,
    Tanh,
    Sigmoid,
    Add,
    Subtract,
    Multiply,
    Divide,
    Power,
    /// This and the next are NaN if either is.
    Max,
    Min,
    Less,
    AtMost,
    Equal,
    /// The second if the first is NaN.
    OrElse,
    /// The second unless the first is 0, and else the third.
    Choose,
}

/// Only one of a function's two can be a constant.
#[derive(Clone, Copy)]
pub(crate) enum Operand<'a, T> {
    Column(&'a [T]),
    Constant(T),
}

impl Op {
    /// Operands that it does not have are ignored.
    #[inline(always)]
    pub fn apply<T: Real>(self, output: &mut [T], [one, two, three]: [Operand<T>; 3]) {
        let (zero, unit, is_single) = (T::of(0.0), T::of(1.0), T::PRECISION == Precision::Single);
        let (flag, is_nan) = (|holds| if holds { unit } else { zero }, |it: T| it.partial_cmp(&it).is_none());
        let single = |it: T| it.into() as f32;
        match self {
            Self::Abs => zip(output, one, one, |x, _| T::of(x.into().abs())),
            Self::Sqrt => zip(output, one, one, |x, _| T::of(x.into().sqrt())),
            Self::Truncate => zip(output, one, one, |x, _| T::of(x.into().trunc())),
            Self::Exp if is_single => zip(output, one, one, |x, _| T::of(exp(single(x)).into())),
            Self::Tanh if is_single => zip(output, one, one, |x, _| T::of(tanh(single(x)).into())),
            Self::Sigmoid if is_single => zip(output, one, one, |x, _| unit / (unit + T::of(exp(-single(x)).into()))),
            Self::Sigmoid => {
                as_in_sql("exp", output, one, two);
                // Of an infinite power the quotient is NaN.
                output.iter_mut().for_each(|it| *it = if (*it).into() > f64::MAX { unit } else { *it / (unit + *it) });
            }
            Self::Exp => as_in_sql("exp", output, one, two),
            Self::Tanh => as_in_sql("tanh", output, one, two),
            Self::Log => as_in_sql("ln", output, one, two),
            Self::Power => as_in_sql("power", output, one, two),
            Self::Add => zip(output, one, two, |x, y| x + y),
            Self::Subtract => zip(output, one, two, |x, y| x - y),
            Self::Multiply => zip(output, one, two, |x, y| x * y),
            Self::Divide => zip(output, one, two, |x, y| x / y),
            Self::Max => zip(output, one, two, |x, y| if (x < y) | is_nan(y) { y } else { x }),
            Self::Min => zip(output, one, two, |x, y| if (x > y) | is_nan(y) { y } else { x }),
            Self::Less => zip(output, one, two, |x, y| flag(x < y)),
            Self::AtMost => zip(output, one, two, |x, y| flag(x <= y)),
            Self::Equal => zip(output, one, two, |x, y| flag(x == y)),
            Self::OrElse => zip(output, one, two, |x, y| if is_nan(x) { y } else { x }),
            Self::Choose => {
                let [Operand::Column(one), Operand::Column(two), Operand::Column(three)] = [one, two, three] else {
                    unreachable!("its constants have slots")
                };
                for (((output, &holds), &then), &otherwise) in output.iter_mut().zip(one).zip(two).zip(three) {
                    *output = if holds == zero { otherwise } else { then };
                }
            }
        }
    }
}

#[inline(always)]
pub(crate) fn each<T, U: Copy>(output: &mut [T], input: &[U], function: impl Fn(U) -> T) {
    for (output, &input) in output.iter_mut().zip(input) {
        *output = function(input);
    }
}

#[inline(always)]
fn zip<T: Copy, U>(output: &mut [U], one: Operand<T>, two: Operand<T>, function: impl Fn(T, T) -> U) {
    match (one, two) {
        (Operand::Column(one), Operand::Column(two)) => {
            for ((output, &x), &y) in output.iter_mut().zip(one).zip(two) {
                *output = function(x, y);
            }
        }
        (Operand::Column(one), Operand::Constant(y)) => each(output, one, |x| function(x, y)),
        (Operand::Constant(x), Operand::Column(two)) => each(output, two, |y| function(x, y)),
        (Operand::Constant(_), Operand::Constant(_)) => unreachable!("constants have been folded"),
    }
}

fn as_in_sql<T: Real>(function: &str, output: &mut [T], one: Operand<T>, two: Operand<T>) {
    let [mut firsts, seconds] = [one, two].map(|operand| match operand {
        Operand::Column(values) => Vec::from_iter(values.iter().map(|&it| it.into())),
        Operand::Constant(value) => vec![value.into(); output.len()],
    });
    slice_kernel(function).expect("SQL has this function")(&mut firsts, &seconds);
    each(output, &firsts, T::of);
}

/// Within two units of the last place. A network needs it for each neuron, and SQL's doubles would take most of its time.
#[inline(always)]
fn exp(x: f32) -> f32 {
    /// A sum with it is rounded to a whole number, which is then in the lowest bits.
    const ROUNDER: f32 = (3 << 22) as f32;
    const LN_2_REST: f32 = (std::f64::consts::LN_2 - std::f32::consts::LN_2 as f64) as f32;
    let x = x.clamp(-104.0, 89.0);
    let rounded = x.mul_add(std::f32::consts::LOG2_E, ROUNDER);
    let (whole, twos) = (rounded - ROUNDER, rounded.to_bits().wrapping_sub(ROUNDER.to_bits()).cast_signed());
    let rest = whole.mul_add(-LN_2_REST, whole.mul_add(-std::f32::consts::LN_2, x));
    let mut series = 1.0_f32 / 5040.0;
    for factorial in [720.0, 120.0, 24.0, 6.0, 2.0, 1.0, 1.0] {
        series = series.mul_add(rest, 1.0 / factorial);
    }
    let power = |twos: i32| f32::from_bits(twos.wrapping_add(127).cast_unsigned() << 23);
    series * power(twos >> 1) * power(twos - (twos >> 1))
}

#[inline(always)]
fn tanh(x: f32) -> f32 {
    // Near zero the quotient would lose digits.
    let square = x * x;
    let series = square.mul_add(-17.0 / 315.0, 2.0 / 15.0).mul_add(square, -1.0 / 3.0).mul_add(square * x, x);
    let quotient = 1.0 - 2.0 / (exp(2.0 * x) + 1.0);
    if square < 0.04 { series } else { quotient }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_functions_of_singles_are_near_those_of_doubles() {
        for x in (-86_000..88_000).map(|it| it as f32 / 1000.0) {
            let is_near = |got: f32, want: f64, by: f64| (f64::from(got) - want).abs() <= by * want.abs();
            assert!(is_near(super::exp(x), libm::exp(x.into()), 2.4e-7), "exp({x})");
            assert!(is_near(super::tanh(x), libm::tanh(x.into()), 1e-6), "tanh({x})");
        }
        assert_eq!([f32::NEG_INFINITY, f32::INFINITY].map(super::exp), [0.0, f32::INFINITY]);
        assert!(super::exp(f32::NAN).is_nan() && super::tanh(f32::NAN).is_nan());
    }
}
