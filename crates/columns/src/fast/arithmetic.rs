//! Integer arithmetic and casts. The bounds of the arguments give those of the result. If its type holds them no row
//! can overflow, and the work is done in the narrowest width that holds them too.

use arrow::{array::ArrowNativeTypeOp, datatypes::DataType};
use datafusion_expr::Operator;

use super::{
    both_valid,
    operand::{IntOperand, int_column, within},
};
use crate::{
    Column, Int, Ints, Values,
    column::{Width, with_width},
    simd::{self, Side, vectorised},
    with_ints,
};

pub(super) fn binary(operator: Operator, left: &Column, right: &Column, data_type: &DataType) -> Option<Column> {
    let (x, y) = (IntOperand::typed(left, data_type)?, IntOperand::typed(right, data_type)?);
    let bounds = |x, y| result_bounds(operator, x, y).and_then(|(min, max)| within(data_type, min, max));
    let bounds = bounds(x, y).or_else(|| bounds(x.tightened(), y.tightened()))?;
    let (rows, nulls) = (left.rows(), both_valid(left, right));
    // The low bits of a sum or a product depend only on the low bits of its terms. Narrowing an argument takes a pass
    // of its own, though, which only saves time if it comes from 64 bits.
    let width = Width::holding(bounds.0, bounds.1).max(x.width().max(y.width()).min(Width::I32));
    if let (Operator::Multiply, Some(a), Some(b)) = (operator, x.ints, y.ints) {
        // A count or a flag is narrower than what it weighs, and is widened on the way.
        let (wide, narrow) = if a.width() >= b.width() { (a, b) } else { (b, a) };
        return Some(with_width!(width, |T| {
            let wide = wide.to_buffer::<T>();
            let slots = with_ints!(narrow, |narrow| {
                simd::zip(Side::Slots(&wide), Side::Slots(narrow), rows, |a, b| a.wrapping_mul(T::wrap(b.wide())))
            });
            int_column(data_type, slots, bounds, nulls)
        }));
    }
    Some(with_width!(width, |T| {
        let (x, y) = (x.cast::<T>(), y.cast::<T>());
        let slots = match operator {
            Operator::Plus => simd::zip(x.side(), y.side(), rows, T::add_wrapping),
            Operator::Minus => simd::zip(x.side(), y.side(), rows, T::sub_wrapping),
            Operator::Multiply => simd::zip(x.side(), y.side(), rows, T::mul_wrapping),
            _ => simd::zip(x.side(), y.side(), rows, |a, b| a & b),
        };
        int_column(data_type, slots, bounds, nulls)
    }))
}

fn result_bounds(operator: Operator, x: IntOperand, y: IntOperand) -> Option<(i128, i128)> {
    let [x_min, x_max, y_min, y_max] = [x.min, x.max, y.min, y.max].map(i128::from);
    match operator {
        Operator::Plus => Some((x_min + y_min, x_max + y_max)),
        Operator::Minus => Some((x_min - y_max, x_max - y_min)),
        Operator::Multiply => {
            let corners = [x_min * y_min, x_min * y_max, x_max * y_min, x_max * y_max];
            Some((corners.into_iter().min()?, corners.into_iter().max()?))
        }
        Operator::BitwiseAnd if y_min >= 0 => Some((0, y_max)),
        _ => None,
    }
}

pub(super) fn negate(column: &Column) -> Option<Column> {
    let data_type = Some(column.data_type()).filter(|data_type| data_type.is_signed_integer())?;
    binary(
        Operator::Minus,
        &Column::constant(crate::column::int_scalar(data_type, 0)?, column.rows()),
        column,
        data_type,
    )
}

/// A cast to an integer type.
pub(super) fn cast(column: &Column, data_type: &DataType) -> Option<Column> {
    let from = column.data_type();
    if !data_type.is_integer()
        || !(from.is_integer() || matches!(from, DataType::Boolean | DataType::Float64 | DataType::Decimal128(_, 0)))
    {
        return None;
    }
    let ints = match column.values() {
        Values::Int(ints) if within(data_type, ints.min().into(), ints.max().into()).is_some() => ints.clone(),
        Values::Int(ints) => ints.narrowed(),
        Values::Bool(bools) => Ints::bounded(simd::blend(bools, Side::Constant(1i8), Side::Constant(0)), 0, 1),
        Values::Float(floats) => round(floats)?,
        _ => return None,
    };
    within(data_type, ints.min().into(), ints.max().into())?;
    Some(Column::from_ints(data_type.clone(), ints, column.nulls().cloned()))
}

fn round(floats: &[f64]) -> Option<Ints> {
    // Without their signs, floats order as their bits do, and a NaN is greater than any number.
    let greatest = vectorised(
        #[inline(always)]
        |_| floats.iter().fold(0, |greatest, float| greatest.max(float.abs().to_bits() as i64)),
    );
    match f64::from_bits(greatest as u64) {
        ..2e9 => {
            // SAFETY: each is a number that the type holds.
            Some(Ints::new(simd::map(floats, |float| unsafe { float.round_ties_even().to_int_unchecked::<i32>() })))
        }
        2e9..9e18 => {
            // SAFETY: as above.
            Some(Ints::new(simd::map(floats, |float| unsafe { float.round_ties_even().to_int_unchecked::<i64>() })))
        }
        _ => None,
    }
}

pub(super) fn abs(column: &Column, data_type: &DataType) -> Option<Column> {
    let x = IntOperand::typed(column, data_type)?;
    let bounds = within(data_type, 0, x.magnitude().into())?;
    Some(with_width!(x.width().max(Width::holding(0, bounds.1)), |T| {
        let slots = simd::map(&column.ints()?.to_buffer::<T>(), |slot| slot.wrapping_abs());
        int_column(data_type, slots, bounds, column.nulls().cloned())
    }))
}

pub(super) fn extreme(is_least: bool, left: &Column, right: &Column, data_type: &DataType) -> Option<Column> {
    let (x, y) = (IntOperand::typed(left, data_type)?, IntOperand::typed(right, data_type)?);

    let pick = if is_least { i64::min } else { i64::max };
    let (bounds, rows) = ((pick(x.min, y.min), pick(x.max, y.max)), left.rows());
    Some(with_width!(x.width().max(y.width()), |T| {
        let (x, y) = (x.cast::<T>(), y.cast::<T>());
        let slots = match is_least {
            true => simd::zip(x.side(), y.side(), rows, T::min),
            false => simd::zip(x.side(), y.side(), rows, T::max),
        };
        int_column(data_type, slots, bounds, both_valid(left, right))
    }))
}
