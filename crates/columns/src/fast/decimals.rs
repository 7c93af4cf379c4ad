//! Arithmetic and casts of decimals whose units fit in 64 bits, by the kernels for integers.

use arrow::datatypes::DataType;
use datafusion_expr::Operator;

use super::{arithmetic, divide, operand::IntOperand};
use crate::{Column, Int, Ints, column::constant_int, simd, with_ints};

/// A sum, a difference or a product.
pub(super) fn binary(operator: Operator, left: &Column, right: &Column, data_type: &DataType) -> Option<Column> {
    let (&DataType::Decimal128(_, x), &DataType::Decimal128(_, y), &DataType::Decimal128(_, scale)) =
        (left.data_type(), right.data_type(), data_type)
    else {
        return None;
    };
    let (left, right) = match operator {
        Operator::Plus | Operator::Minus if scale == x.max(y) => (units(left, scale)?, units(right, scale)?),
        Operator::Multiply if Some(scale) == x.checked_add(y) => (units(left, x)?, units(right, y)?),
        _ => return None,
    };
    of_units(&arithmetic::binary(operator, &left, &right, &DataType::Int64)?, data_type)
}

/// A cast of an integer, a float or a decimal to a decimal. It rounds halves away from zero.
pub(super) fn cast(column: &Column, data_type: &DataType) -> Option<Column> {
    let &DataType::Decimal128(_, scale) = data_type else { return None };
    if let (DataType::Float64, 0..=15) = (column.data_type(), scale) {
        let (floats, unit) = (column.floats()?, 10i64.pow(scale as u32) as f64);
        // A larger product may be off by a half.
        (!simd::bits(floats, move |float| float.abs() * unit < 1e15).has_false()).then_some(())?;
        let units =
            Column::from_floats(simd::map(floats, move |float| (float * unit).round()), column.nulls().cloned());
        return of_units(&arithmetic::cast(&units, &DataType::Int64)?, data_type);
    }
    let own_scale = if let &DataType::Decimal128(_, own) = column.data_type() { own } else { scale };
    if own_scale <= scale {
        return of_units(&units(column, scale)?, data_type);
    }
    let (factor, ints) = (10i64.checked_pow(own_scale.abs_diff(scale).into())?, column.ints()?);
    let (min, max) = (ints.min().checked_sub(factor / 2)?, ints.max().checked_add(factor / 2)?);
    let outward = move |units: i64| units + if units < 0 { -factor / 2 } else { factor / 2 };
    let moved = with_ints!(ints, |slots| Ints::of_each(slots, min, max, move |slot| outward(slot.wide())));
    let moved = Column::from_ints(DataType::Int64, moved, column.nulls().cloned());
    let factor = Column::constant(factor.into(), column.rows());
    of_units(&divide::apply(Operator::Divide, &moved, &factor, &DataType::Int64)?, data_type)
}

/// `abs`, and `round` to the places of its result.
pub(super) fn function(name: &str, arguments: &[Column], data_type: &DataType) -> Option<Column> {
    let &DataType::Decimal128(_, scale @ 0..) = data_type else { return None };
    match (name, arguments) {
        ("abs", [x]) => of_units(&arithmetic::abs(&units(x, scale)?, &DataType::Int64)?, data_type),
        ("round", [x]) if scale == 0 => cast(x, data_type),
        ("round", [x, places]) if constant_int(places.as_constant()?) == Some(scale.into()) => cast(x, data_type),
        _ => None,
    }
}

pub(super) fn extreme(is_least: bool, left: &Column, right: &Column, data_type: &DataType) -> Option<Column> {
    let &DataType::Decimal128(_, scale) = data_type else { return None };
    of_units(&arithmetic::extreme(is_least, &units(left, scale)?, &units(right, scale)?, &DataType::Int64)?, data_type)
}

/// A cast to `Float64`. Within these bounds both the units and the power of ten are exact, so it rounds only once.
pub(super) fn to_floats(column: &Column) -> Option<Column> {
    let &DataType::Decimal128(_, scale @ 0..=18) = column.data_type() else { return None };
    let (ints, unit) = (column.ints()?, 10i64.pow(scale as u32) as f64);
    (IntOperand::of(ints).magnitude() < 1 << 53).then_some(())?;
    let floats = with_ints!(ints, |slots| simd::map(slots, move |slot| slot.wide() as f64 / unit));
    Some(Column::from_floats(floats, column.nulls().cloned()))
}

/// An integer or a decimal, as an `Int64` that counts in units of `10^-scale`.
fn units(column: &Column, scale: i8) -> Option<Column> {
    let own_scale = match *column.data_type() {
        DataType::Decimal128(_, scale) => scale,
        ref other => other.is_integer().then_some(0)?,
    };
    let factor = 10i64.checked_pow(scale.checked_sub(own_scale)?.try_into().ok()?)?;
    let IntOperand { ints, min, .. } = IntOperand::new(column)?;
    let own = match (ints, column.nulls()) {
        (None, None) => return Some(Column::constant(min.checked_mul(factor)?.into(), column.rows())),
        (_, nulls) => Column::from_ints(DataType::Int64, column.ints()?.clone(), nulls.cloned()),
    };
    if factor == 1 {
        return Some(own);
    }
    arithmetic::binary(Operator::Multiply, &own, &Column::constant(factor.into(), column.rows()), &DataType::Int64)
}

/// The decimals with these units, if their type has the digits for all of them.
fn of_units(units: &Column, data_type: &DataType) -> Option<Column> {
    let &DataType::Decimal128(digits, _) = data_type else { return None };
    let fits = |ints: &Ints| u128::from(IntOperand::of(ints).magnitude()) < 10u128.pow(digits.into());
    let ints = units.ints()?;
    let ints = if fits(ints) { ints.clone() } else { Some(ints.narrowed()).filter(fits)? };
    Some(Column::from_ints(data_type.clone(), ints, units.nulls().cloned()))
}
