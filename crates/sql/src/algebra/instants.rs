//! Compares dates and timestamps of different units exactly, and without an error.
//!
//! Coercion casts the coarser side to the finer unit, which cannot hold all its values: 9999-12-31 is too many nanoseconds.

use arrow::datatypes::{DataType, TimeUnit};
use baton_plan::{Expr, ExprKind};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::expr::cast;

const COUNT: DataType = DataType::Decimal128(38, 0);

/// The two sides of a comparison, without a cast to a finer unit.
pub fn without_widening(left: Expr, right: Expr) -> (Expr, Expr) {
    let flipped = || in_own_unit(&right, &left).map(|(right, left)| (left, right));
    match in_own_unit(&left, &right).or_else(flipped) {
        Some(sides) => sides,
        None if unwidened(&left).is_some() || unwidened(&right).is_some() => (nanoseconds(left), nanoseconds(right)),
        None => (left, right),
    }
}

/// A column and a constant in the column's own unit, if the constant is exact in it. That is the cheapest way.
fn in_own_unit(timestamp: &Expr, constant: &Expr) -> Option<(Expr, Expr)> {
    let (own, ExprKind::Literal(known)) = (unwidened(timestamp)?, &constant.kind) else { return None };
    let converted = known.cast_to(&own.data_type).ok()?;
    (converted.cast_to(&constant.data_type).ok()? == *known).then(|| (own, Expr::literal(converted)))
}

/// If it is a cast to a finer unit, the same instant in a unit that holds it.
pub fn unwidened(value: &Expr) -> Option<Expr> {
    let (ExprKind::Cast(own), DataType::Timestamp(finer, zone)) = (&value.kind, &value.data_type) else { return None };
    let unit = match own.data_type {
        DataType::Date32 => TimeUnit::Second,
        DataType::Timestamp(unit, _) => unit,
        _ => return None,
    };
    let own = (unit < *finer).then(|| cast((**own).clone(), &DataType::Timestamp(unit, zone.clone())))?;
    Some(unwidened(&own).unwrap_or(own))
}

/// How many nanoseconds a timestamp or a duration counts, as a decimal.
pub fn nanoseconds(value: Expr) -> Expr {
    let value = unwidened(&value).unwrap_or(value);
    let factor = match value.data_type {
        DataType::Timestamp(TimeUnit::Second, _) | DataType::Duration(TimeUnit::Second) => 1_000_000_000,
        DataType::Timestamp(TimeUnit::Millisecond, _) | DataType::Duration(TimeUnit::Millisecond) => 1_000_000,
        DataType::Timestamp(TimeUnit::Microsecond, _) | DataType::Duration(TimeUnit::Microsecond) => 1_000,
        _ => return cast(cast(value, &DataType::Int64), &COUNT),
    };
    let count = cast(cast(value, &DataType::Int64), &COUNT);
    let factor = Expr::literal(ScalarValue::Decimal128(Some(factor), 38, 0));
    Expr { kind: ExprKind::Binary(Operator::Multiply, Box::new(count), Box::new(factor)), data_type: COUNT }
}
