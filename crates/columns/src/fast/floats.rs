//! Arithmetic and functions of `Float64`, a step at a time, for what no program takes.

use std::hint::select_unpredictable as select;

use arrow::{
    buffer::{BooleanBuffer, NullBuffer},
    datatypes::DataType,
};
use baton_expr::RangeBuckets;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::both_valid;
use crate::{
    Column, Int, Ints,
    column::constant_int,
    simd::{self, Side},
    with_ints,
};

pub(super) fn binary(operator: Operator, left: &Column, right: &Column) -> Option<Column> {
    match operator {
        Operator::Plus => zip(left, right, |x, y| x + y),
        Operator::Minus => zip(left, right, |x, y| x - y),
        Operator::Multiply => zip(left, right, |x, y| x * y),
        Operator::Divide => zip(left, right, |x, y| x / y),
        _ => None,
    }
}

pub(super) fn negate(column: &Column) -> Option<Column> {
    map(column, |x| -x)
}

pub(super) fn from_ints(column: &Column) -> Option<Column> {
    if let Some((once, cycle)) = column.as_cycle() {
        return Some(from_ints(once)?.take(cycle));
    }
    let floats = match column.bools() {
        Some(bools) => simd::blend(bools, Side::Constant(1.0), Side::Constant(0.0)),
        None => with_ints!(column.ints().filter(|_| column.data_type().is_integer())?, |ints| {
            simd::map(ints, |int| int.wide() as f64)
        }),
    };
    Some(Column::from_floats(floats, column.nulls().cloned()))
}

/// `chosen` in the rows whose bit is set, and `other` in the rest.
pub(super) fn blend(
    mask: &BooleanBuffer,
    chosen: &Column,
    other: &Column,
    nulls: Option<NullBuffer>,
) -> Option<Column> {
    Some(Column::from_floats(simd::blend(mask, chosen.float_side()?, other.float_side()?), nulls))
}

pub(super) fn range_bucket(column: &Column, buckets: RangeBuckets) -> Option<Column> {
    let range_buckets = Ints::new(simd::map(column.floats()?, move |value| buckets.of(value)));
    Some(Column::from_ints(DataType::Int32, range_buckets.narrowed(), column.nulls().cloned()))
}

pub(super) fn function(name: &str, arguments: &[Column]) -> Option<Column> {
    match (name, arguments) {
        ("abs", [x]) => map(x, f64::abs),
        ("floor", [x]) => map(x, f64::floor),
        ("trunc", [x]) => map(x, f64::trunc),
        ("ceil", [x]) => map(x, f64::ceil),
        ("round", [x]) => map(x, f64::round),
        ("round", [x, digits]) => {
            let digits = constant_int(digits.as_constant()?).filter(|digits| (0..=15).contains(digits))?;
            let factor = 10u64.pow(digits as u32) as f64;
            map(x, move |x| if (x * factor).is_infinite() { x } else { (x * factor).round() / factor })
        }
        ("signum", [x]) => map(x, |x| select(0.0 < x, 1.0, select(x < 0.0, -1.0, x + 0.0))),
        ("nanvl", [x, y]) if y.nulls().is_none() => {
            blend(&simd::bits(x.floats()?, f64::is_nan), y, x, x.nulls().cloned())
        }
        ("sqrt", [x]) if !simd::bits(x.floats()?, |x| x < 0.0).has_true() => map(x, f64::sqrt),
        ("exp" | "ln" | "log2" | "log" | "log10" | "tanh", [x]) => {
            let mut values = x.floats()?.to_vec();
            simd::slice_kernel(name)?(&mut values, &[]);
            Some(Column::from_floats(values, x.nulls().cloned()))
        }
        ("log", [base, x]) if let Some(&ScalarValue::Float64(Some(base))) = base.as_constant() => {
            let unit = simd::log10(base);
            map(&function("log10", std::slice::from_ref(x))?, move |x| x / unit)
        }
        ("power", [x, y]) if y.as_constant() == Some(&ScalarValue::from(2.0)) => map(x, |x| x * x),
        ("power", [x, y]) => power(x, y),
        _ => None,
    }
}

fn power(bases: &Column, exponents: &Column) -> Option<Column> {
    let (x, y) = (bases.floats()?, exponents.floats()?);
    let poles = simd::zip_bits(Side::Slots(x), Side::Slots(y), x.len(), |x, y| (x == 0.0) & (y < 0.0));
    let mut powers = (!poles.has_true()).then(|| x.to_vec())?;
    simd::slice_kernel("power")?(&mut powers, y);
    Some(Column::from_floats(powers, both_valid(bases, exponents)))
}

/// As in Arrow's total order, NaN is the greatest, and -0 is less than 0.
pub(super) fn extreme(is_least: bool, left: &Column, right: &Column) -> Option<Column> {
    if is_least {
        zip(left, right, |x, y| {
            select(x == y, f64::from_bits(x.to_bits() | y.to_bits()), select((x < y) | y.is_nan(), x, y))
        })
    } else {
        zip(left, right, |x, y| {
            select(x == y, f64::from_bits(x.to_bits() & y.to_bits()), select((x > y) | x.is_nan(), x, y))
        })
    }
}

#[inline(always)]
fn zip(left: &Column, right: &Column, f: impl Fn(f64, f64) -> f64) -> Option<Column> {
    let values = simd::zip(left.float_side()?, right.float_side()?, left.rows(), f);
    Some(Column::from_floats(values, both_valid(left, right)))
}

#[inline(always)]
fn map(column: &Column, f: impl Fn(f64) -> f64) -> Option<Column> {
    Some(Column::from_floats(simd::map(column.floats()?, f), column.nulls().cloned()))
}
