//! Arithmetic and functions of `Float64`. Most give a formula, which is computed in tiles once it is read.

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_expr::RangeBuckets;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{both_valid, operand::Operand};
use crate::{
    Column, Int, Ints,
    column::{constant_int, tiles::stream},
    plain,
    simd::{self, Side},
    with_ints,
};

/// About how many additions a division or a root is worth, and a power or a logarithm.
const DIVISION: usize = 4;
const SERIES: usize = 16;

pub(super) fn binary(operator: Operator, left: &Column, right: &Column) -> Option<Column> {
    match operator {
        Operator::Plus => zip(left, right, 1, |a, b| a + b),
        Operator::Minus => zip(left, right, 1, |a, b| a - b),
        Operator::Multiply => zip(left, right, 1, |a, b| a * b),
        Operator::Divide => divide(left, right),
        _ => None,
    }
}

fn divide(left: &Column, right: &Column) -> Option<Column> {
    Some(Column::formula(&[floats(left)?, floats(right)?], both_valid(left, right), DIVISION, |x, y, rows, out| {
        match (x, y) {
            (Side::Constant(x), Side::Constant(y)) => return Some(x / y),
            (Side::Slots(x), Side::Constant(y)) => simd::extend_divided(out, x, y),
            _ => simd::extend_zipped(out, x, y, rows.len(), |x, y| x / y),
        }
        None
    }))
}

pub(super) fn negate(column: &Column) -> Option<Column> {
    map(column, 1, |x| -x)
}

pub(super) fn from_ints(column: &Column) -> Option<Column> {
    let constant = |value: f64| Column::constant(value.into(), column.rows());
    if let Some((once, cycle)) = column.as_cycle() {
        return Some(from_ints(once)?.take(cycle));
    }
    match column.bools() {
        Some(bools) => blend(bools, &constant(1.0), &constant(0.0), column.nulls().cloned()),
        None => zip_ints(&constant(0.0), column, |_, x| x),
    }
}

/// `chosen` in the rows whose bit is set, and `other` in the rest.
pub(super) fn blend(
    mask: &BooleanBuffer,
    chosen: &Column,
    other: &Column,
    nulls: Option<NullBuffer>,
) -> Option<Column> {
    let words = simd::Words::new(mask);
    Some(Column::formula(&[floats(chosen)?, floats(other)?], nulls, 2, move |chosen, other, rows, out| {
        simd::extend_blended(out, &words[rows.start / 64..], rows.len(), chosen, other);
        None
    }))
}

pub(super) fn range_bucket(column: &Column, buckets: RangeBuckets) -> Option<Column> {
    let range_buckets = Ints::new(simd::map(column.floats()?, move |value| buckets.of(value)));
    Some(Column::from_ints(DataType::Int32, range_buckets.narrowed(), column.nulls().cloned()))
}

#[expect(clippy::redundant_closure, reason = "only a closure can be marked to be inlined into the vectorised loop")]
pub(super) fn function(name: &str, arguments: &[Column]) -> Option<Column> {
    match (name, arguments) {
        ("abs", [x]) => map(x, 1, f64::abs),
        ("floor", [x]) => map(x, 1, f64::floor),
        ("trunc", [x]) => map(x, 1, f64::trunc),
        ("ceil", [x]) => map(x, 1, f64::ceil),
        ("round", [x]) => map(x, 1, f64::round),
        ("round", [x, digits]) => {
            let digits = constant_int(digits.as_constant()?).filter(|digits| (0..=15).contains(digits))?;
            let factor = 10u64.pow(digits as u32) as f64;
            map(x, DIVISION, move |x| if (x * factor).is_infinite() { x } else { (x * factor).round() / factor })
        }
        ("signum", [x]) => map(x, 1, |x| if x == 0.0 { 0.0 } else { x.signum() }),
        ("nanvl", [x, y]) if y.nulls().is_none() => zip(x, y, 1, |a, b| if a.is_nan() { b } else { a }),
        ("sqrt", [x]) if !simd::bits(x.floats()?, |x| x < 0.0).has_true() => map(x, DIVISION, f64::sqrt),
        ("exp", [x]) => series(
            x,
            #[inline(always)]
            |x| plain::begin_exp(x, 0.0),
            #[inline(always)]
            |begun| plain::finish_exp(begun),
        ),
        ("ln", [x]) => series(
            x,
            #[inline(always)]
            |x| plain::begin_ln(x),
            #[inline(always)]
            |begun| plain::finish_ln(begun),
        ),
        ("log2", [x]) => map(
            x,
            SERIES,
            #[inline(always)]
            |x| plain::log2(x),
        ),
        ("log" | "log10", [x]) => map(
            x,
            SERIES,
            #[inline(always)]
            |x| plain::log10(x),
        ),
        ("power", [x, y]) if y.as_constant() == Some(&ScalarValue::from(2.0)) => map(x, 1, |x| x * x),
        ("power", [x, y]) => power(x, y),
        _ => None,
    }
}

#[expect(clippy::redundant_closure, reason = "only a closure can be marked to be inlined into the vectorised loop")]
fn power(bases: &Column, exponents: &Column) -> Option<Column> {
    let (x, y, rows) = (Operand::float(bases)?, Operand::float(exponents)?, bases.rows());
    let mut powers = simd::zip(
        x.side(),
        y.side(),
        rows,
        #[inline(always)]
        |x, y| plain::ordinary_power(x, y),
    );
    let others = simd::zip_bits(x.side(), y.side(), rows, |x, y| !plain::is_ordinary_power(x, y));
    for row in others.set_indices() {
        let (x, y) = (x.side().at(row), y.side().at(row));
        if x == 0.0 && y < 0.0 {
            return None;
        }
        powers[row] = plain::power(x, y);
    }
    Some(Column::from_floats(powers, both_valid(bases, exponents)))
}

/// As in Arrow's total order, NaN is the greatest, and -0 is less than 0.
pub(super) fn extreme(is_least: bool, left: &Column, right: &Column) -> Option<Column> {
    match is_least {
        true => zip(left, right, 1, |a, b| if b.is_nan() | (a < b) | (a == b) & a.is_sign_negative() { a } else { b }),
        false => zip(left, right, 1, |a, b| if a.is_nan() | (a > b) | (a == b) & a.is_sign_positive() { a } else { b }),
    }
}

fn floats(column: &Column) -> Option<&Column> {
    (column.data_type() == &DataType::Float64).then_some(column)
}

#[inline(always)]
fn series(
    column: &Column,
    begin: impl Fn(f64) -> [f64; 3] + Copy + Send + Sync + 'static,
    finish: impl Fn([f64; 3]) -> f64 + Copy + Send + Sync + 'static,
) -> Option<Column> {
    Some(Column::formula(&[floats(column)?], column.nulls().cloned(), SERIES, move |x, _, _, out| match x {
        Side::Constant(x) => Some(finish(begin(x))),
        Side::Slots(x) => {
            simd::extend_in_two_passes(out, x, begin, finish);
            None
        }
    }))
}

#[inline(always)]
fn map(column: &Column, effort: usize, f: impl Fn(f64) -> f64 + Copy + Send + Sync + 'static) -> Option<Column> {
    Some(floats(column)?.map_floats(effort, f))
}

#[inline(always)]
pub(super) fn zip(
    left: &Column,
    right: &Column,
    effort: usize,
    f: impl Fn(f64, f64) -> f64 + Copy + Send + Sync + 'static,
) -> Option<Column> {
    Some(Column::formula(&[floats(left)?, floats(right)?], both_valid(left, right), effort, move |x, y, rows, out| {
        match (x, y) {
            (Side::Constant(x), Side::Constant(y)) => Some(f(x, y)),
            _ => {
                simd::extend_zipped(out, x, y, rows.len(), f);
                None
            }
        }
    }))
}

/// `f` of `left` and `CAST(right AS DOUBLE)` in one step, if `right` has integers.
#[inline(always)]
pub(super) fn zip_ints(
    left: &Column,
    right: &Column,
    f: impl Fn(f64, f64) -> f64 + Copy + Send + Sync + 'static,
) -> Option<Column> {
    if right.data_type().is_integer() && right.as_cycle().is_some() {
        return zip(left, &from_ints(right)?, 1, f);
    }
    let ints = right.data_type().is_integer().then(|| right.ints())??.clone();
    Some(Column::formula(&[floats(left)?], both_valid(left, right), 1, move |x, _, rows, out| {
        with_ints!(ints, |y| {
            let y = Side::Slots(stream(y, rows.clone()));
            simd::extend_zipped(out, x, y, rows.len(), move |x, y| f(x, y.wide() as f64))
        });
        None
    }))
}
