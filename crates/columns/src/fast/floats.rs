//! Arithmetic and functions of `Float64`.

use arrow::datatypes::DataType;
use baton_expr::RangeBuckets;
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{both_valid, operand::Operand};
use crate::{Column, Int, Ints, column::constant_int, plain, simd, with_ints};

pub(super) fn binary(operator: Operator, left: &Column, right: &Column) -> Option<Column> {
    match operator {
        Operator::Plus => zip(left, right, |a, b| a + b),
        Operator::Minus => zip(left, right, |a, b| a - b),
        Operator::Multiply => zip(left, right, |a, b| a * b),
        Operator::Divide => zip(left, right, |a, b| a / b),
        _ => None,
    }
}

pub(super) fn negate(column: &Column) -> Option<Column> {
    map(column, |x| -x)
}

pub(super) fn from_ints(column: &Column) -> Option<Column> {
    if let Some(bools) = column.bools() {
        let floats = simd::blend(bools, simd::Side::Constant(1.0), simd::Side::Constant(0.0));
        return Some(Column::from_floats(floats, column.nulls().cloned()));
    }
    let ints = column.data_type().is_integer().then(|| column.ints())??;
    let floats = with_ints!(ints, |slots| simd::map(slots, |slot| slot.wide() as f64));
    Some(Column::from_floats(floats, column.nulls().cloned()))
}

/// `floats * CAST(ints AS DOUBLE)` in one pass, if the columns have those types.
pub(super) fn times_ints(floats: &Column, ints: &Column) -> Option<Column> {
    (floats.data_type() == &DataType::Float64 && ints.data_type().is_integer()).then_some(())?;
    let (x, y) = (simd::Side::Slots(&floats.floats()?[..]), ints.ints()?);
    let products = with_ints!(y, |y| simd::zip(x, simd::Side::Slots(y), y.len(), |x, y| x * y.wide() as f64));
    Some(Column::from_floats(products, both_valid(floats, ints)))
}

pub(super) fn range_bucket(column: &Column, buckets: RangeBuckets) -> Option<Column> {
    let range_buckets = Ints::new(simd::map(column.floats()?, move |value| buckets.of(value)));
    Some(Column::from_ints(DataType::Int32, range_buckets.narrowed(), column.nulls().cloned()))
}

#[expect(clippy::redundant_closure, reason = "only a closure can be marked to be inlined into the vectorised loop")]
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
        ("signum", [x]) => map(x, |x| if x == 0.0 { 0.0 } else { x.signum() }),
        ("nanvl", [x, y]) if y.nulls().is_none() => zip(x, y, |a, b| if a.is_nan() { b } else { a }),
        ("sqrt", [x]) if !simd::bits(x.floats()?, |x| x < 0.0).has_true() => map(x, f64::sqrt),
        ("exp", [x]) => map(
            x,
            #[inline(always)]
            |x| plain::exp(x),
        ),
        ("ln", [x]) => map(
            x,
            #[inline(always)]
            |x| plain::ln(x),
        ),
        ("log2", [x]) => map(
            x,
            #[inline(always)]
            |x| plain::log2(x),
        ),
        ("log" | "log10", [x]) => map(
            x,
            #[inline(always)]
            |x| plain::log10(x),
        ),
        ("power", [x, y]) if y.as_constant() == Some(&ScalarValue::from(2.0)) => map(x, |x| x * x),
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
        true => zip(left, right, |a, b| if b.is_nan() | (a < b) | (a == b) & a.is_sign_negative() { a } else { b }),
        false => zip(left, right, |a, b| if a.is_nan() | (a > b) | (a == b) & a.is_sign_positive() { a } else { b }),
    }
}

#[inline(always)]
fn map(column: &Column, f: impl Fn(f64) -> f64) -> Option<Column> {
    Some(Column::from_floats(simd::map(column.floats()?, f), column.nulls().cloned()))
}

#[inline(always)]
fn zip(left: &Column, right: &Column, f: impl Fn(f64, f64) -> f64) -> Option<Column> {
    let (x, y) = (Operand::float(left)?, Operand::float(right)?);
    Some(Column::from_floats(simd::zip(x.side(), y.side(), left.rows(), f), both_valid(left, right)))
}
