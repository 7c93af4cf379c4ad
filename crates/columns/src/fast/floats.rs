//! Arithmetic and functions of `Float64`.

use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{both_valid, operand::Operand};
use crate::{Column, Int, column::constant_int, plain, simd, with_ints};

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
    let ints = column.data_type().is_integer().then(|| column.ints())??;
    let floats = with_ints!(ints, |slots| simd::map(slots, |slot| slot.wide() as f64));
    Some(Column::from_floats(floats, column.nulls().cloned()))
}

pub(super) fn function(name: &str, arguments: &[Column]) -> Option<Column> {
    match (name, arguments) {
        ("abs", [x]) => map(x, f64::abs),
        ("floor", [x]) => map(x, f64::floor),
        ("ceil", [x]) => map(x, f64::ceil),
        ("round", [x]) => map(x, f64::round),
        ("round", [x, digits]) => {
            let digits = constant_int(digits.as_constant()?).filter(|digits| (0..=15).contains(digits))?;
            let factor = 10u64.pow(digits as u32) as f64;
            map(x, move |x| (x * factor).round() / factor)
        }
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
        ("power", [x, y]) if y.as_constant() == Some(&ScalarValue::from(2.0)) => map(x, |x| x * x),
        ("least" | "greatest", _) if arguments.iter().any(|argument| argument.nulls().is_some()) => None,
        // As in Arrow's total order, NaN is the greatest, and -0 is less than 0.
        ("least", [first, others @ ..]) => others.iter().try_fold(first.clone(), |best, next| {
            zip(&best, next, |a, b| if b.is_nan() | (a < b) | (a == b) & a.is_sign_negative() { a } else { b })
        }),
        ("greatest", [first, others @ ..]) => others.iter().try_fold(first.clone(), |best, next| {
            zip(&best, next, |a, b| if a.is_nan() | (a > b) | (a == b) & a.is_sign_positive() { a } else { b })
        }),
        _ => None,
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
