//! Sums, products and quotients of intervals, of integers and of floats.
//!
//! Each is monotone in either argument while the other stands still, so its extremes are at the corners. If no corner
//! of integers overflows, nothing between them does.

use arrow::datatypes::DataType;
use datafusion_expr::Operator;

use super::{
    Bounds, Mask,
    value::{self, any, float_side},
};
use crate::{
    Column,
    column::int_scalar,
    fast,
    plain::{Call, Function},
    simd::{self, Side},
};

/// `+`, `-`, `*` or `/` of two numbers of the result's type. `None` if a corner fails.
pub(super) fn binary(operator: Operator, left: &Bounds, right: &Bounds) -> Option<Bounds> {
    let data_type = left.data_type();
    let is_float = data_type == &DataType::Float64;
    let mut sides = [left.clone(), right.clone()];
    if operator == Operator::Divide && !(is_float && right.is_exact()) {
        sides[1] = right.forgetting(&may_be_zero(right)?).finite();
    }
    if !is_float {
        sides = sides.map(|side| side.cleared());
    } else if sides.iter().all(|side| !side.is_exact()) && matches!(operator, Operator::Multiply | Operator::Divide) {
        // The least and the greatest of four corners could lose a NaN.
        sides = sides.map(|side| side.finite());
    }
    let [x, y] = &sides;
    let apply = |x: &Column, y: &Column| value::binary(operator, x, y, data_type);
    let (low, high) = match operator {
        Operator::Plus => (apply(&x.low, &y.low)?, apply(&x.high, &y.high)?),
        Operator::Minus => (apply(&x.low, &y.high)?, apply(&x.high, &y.low)?),
        Operator::Multiply if is_not_negative(x) && is_not_negative(y) => {
            (apply(&x.low, &y.low)?, apply(&x.high, &y.high)?)
        }
        Operator::Multiply if let Some(ends) = weighted(x, y).or_else(|| weighted(y, x)) => ends,
        Operator::Multiply | Operator::Divide => corners(x, y, apply)?,
        _ => return None,
    };
    let unknown = any(&sides, |side| side.unknown.clone());
    let fails = if is_float { Mask::None } else { unknown.clone() };
    Some(Bounds { low, high, varies: any(&sides, |side| side.varies.clone()), unknown, fails })
}

/// The least and the greatest of what `apply` gives at the corners.
pub(super) fn corners(
    x: &Bounds,
    y: &Bounds,
    apply: impl Fn(&Column, &Column) -> Option<Column>,
) -> Option<(Column, Column)> {
    let along_x = |y: &Column| match x.is_exact() {
        true => apply(&x.low, y).map(|only| (only.clone(), only)),
        false => sorted(&apply(&x.low, y)?, &apply(&x.high, y)?),
    };
    match (x.is_exact(), y.is_exact()) {
        (_, true) => along_x(&y.low),
        (true, _) => sorted(&apply(&x.low, &y.low)?, &apply(&x.low, &y.high)?),
        _ => {
            let (first, second) = (along_x(&y.low)?, along_x(&y.high)?);
            Some((extreme(true, &first.0, &second.0)?, extreme(false, &first.1, &second.1)?))
        }
    }
}

/// The lesser and the greater of each pair. A NaN ends up in one of them.
fn sorted(a: &Column, b: &Column) -> Option<(Column, Column)> {
    if a.data_type() != &DataType::Float64 {
        return Some((extreme(true, a, b)?, extreme(false, a, b)?));
    }
    let (x, y, rows) = (float_side(a), float_side(b), a.rows());
    let low = simd::zip(x, y, rows, |x, y| if x < y { x } else { y });
    let high = simd::zip(x, y, rows, |x, y| if x < y { y } else { x });
    Some((Column::from_floats(low, a.nulls().cloned()), Column::from_floats(high, a.nulls().cloned())))
}

/// The corners of a model's usual term, a weight from the state times a fixed float, without writing them out.
fn weighted(weight: &Bounds, feature: &Bounds) -> Option<(Column, Column)> {
    if weight.data_type() != &DataType::Float64 || !feature.is_exact() || weight.low.nulls().is_some() {
        return None;
    }
    let (Side::Constant(a), Side::Constant(b)) = (float_side(&weight.low), float_side(&weight.high)) else {
        return None;
    };
    let (values, nulls) = (feature.low.floats()?, feature.low.nulls());
    let low = simd::map(values, move |x| if a * x < b * x { a * x } else { b * x });
    let high = simd::map(values, move |x| if a * x < b * x { b * x } else { a * x });
    Some((Column::from_floats(low, nulls.cloned()), Column::from_floats(high, nulls.cloned())))
}

pub(super) fn negate(value: &Bounds) -> Option<Bounds> {
    let value = value.cleared();
    let call = Call { function: &Function::Negate, is_literal: &[false], data_type: value.data_type() };
    let negate = |end: &Column| value::apply(&call, std::slice::from_ref(end));
    let fails = if value.data_type().is_floating() { Mask::None } else { value.unknown.clone() };
    Some(Bounds { low: negate(&value.high)?, high: negate(&value.low)?, fails, ..value.clone() })
}

pub(super) fn abs(value: &Bounds) -> Option<Bounds> {
    let (negated, value) = (negate(value)?, value.cleared());
    let nearest = extreme(false, &value.low, &negated.low)?;
    // `greatest` skips a NULL.
    let low = value::nulled(&extreme(false, &nearest, &zero(&value)?)?, &Mask::valid_in(&nearest).complement());
    Some(Bounds { low, high: extreme(false, &value.high, &negated.high)?, varies: Mask::All, ..negated })
}

/// `x * x`, which is never negative, though the product of two independent intervals could be.
pub(super) fn square(value: &Bounds) -> Option<Bounds> {
    let magnitude = abs(value)?;
    let square = |end: &Column| value::binary(Operator::Multiply, end, end, value.data_type());
    Some(Bounds { low: square(&magnitude.low)?, high: square(&magnitude.high)?, ..magnitude })
}

/// The rows in which `end operator 0` is true.
pub(super) fn against_zero(operator: Operator, end: &Column) -> Option<Mask> {
    Some(Mask::true_in(&value::compare(operator, end, &zero(&Bounds::exact(end.clone()))?)?))
}

fn may_be_zero(value: &Bounds) -> Option<Mask> {
    Some(against_zero(Operator::LtEq, &value.low)?.and(&against_zero(Operator::GtEq, &value.high)?))
}

/// Only if that is known without a pass over the rows.
fn is_not_negative(value: &Bounds) -> bool {
    match value.low.as_constant() {
        _ if !value.data_type().is_integer() => false,
        Some(constant) => crate::column::constant_int(constant).is_some_and(|low| low >= 0),
        None => value.low.ints().is_some_and(|lows| lows.min() >= 0),
    }
}

fn zero(like: &Bounds) -> Option<Column> {
    let zero = if like.data_type() == &DataType::Float64 { 0f64.into() } else { int_scalar(like.data_type(), 0)? };
    Some(Column::constant(zero, like.rows()))
}

fn extreme(is_least: bool, a: &Column, b: &Column) -> Option<Column> {
    fast::extreme(is_least, a, b, a.data_type())
}
