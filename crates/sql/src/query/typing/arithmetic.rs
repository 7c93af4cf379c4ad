//! The types of sums, products and quotients.

use arrow::{
    datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, DataType, TimeUnit},
    temporal_conversions::NANOSECONDS_IN_DAY,
};
use datafusion_common::{DFSchema, Result, ScalarValue};
use datafusion_expr::Operator;

use super::{
    fractions::make_fractions_exact,
    meeting::{make_constants_unsigned, widen_floats_beside_quotients},
    operand::{Operand, Origin},
};
use crate::{
    kernels::whole_quotients,
    query::slashes::{Divisor, Sides},
    types::QUOTIENT_PLACES,
};

/// Arrow gives a quotient so many more places than its dividend has.
const ADDED_PLACES: i8 = 4;
/// This leaves a product 14 digits before its point. That of two quotients would have 2.
pub const MOST_PRODUCT_PLACES: i8 = 24;
const ANY_INTEGER: DataType = DataType::Decimal128(20, 0);

/// Casts the operands, and gives the type that the result must be cast to, if any.
pub fn prepare(
    left: &mut Operand,
    operator: Operator,
    right: &mut Operand,
    schema: &DFSchema,
) -> Result<Option<DataType>> {
    keep_hours(left, right);
    keep_hours(right, left);
    make_fractions_exact(&mut [left, right], schema)?;
    widen_floats_beside_quotients(&mut [left, right]);
    if left.is_whole() && right.is_whole() {
        return Ok(of_integers(left, operator, right));
    }
    let Some((first, second)) = digits(&left.data_type).zip(digits(&right.data_type)) else { return Ok(None) };
    let is_wide = [&left, &right].iter().any(|it| matches!(it.data_type, DataType::Decimal256(..)));
    let (wide, narrow) = (
        |places| DataType::Decimal256(DECIMAL256_MAX_PRECISION, places),
        |places| DataType::Decimal128(DECIMAL128_MAX_PRECISION, places),
    );
    let (dividend, product) =
        (first.1.max(QUOTIENT_PLACES - ADDED_PLACES), MOST_PRODUCT_PLACES.max(first.1).max(second.1));
    let (left_places, places) = match operator {
        // Arrow cuts a quotient. So it gets one more place, and the cast of the result rounds.
        Operator::Divide => (dividend + 1, dividend + ADDED_PLACES),
        Operator::Multiply
            if !is_wide && first.0 + second.0 > DECIMAL128_MAX_PRECISION && first.1 + second.1 > product =>
        {
            (first.1, product)
        }
        // Coercion would give both sides the places of either, or make floats of them.
        _ if is_wide => (first.1, 0),
        _ => return Ok(None),
    };
    let result = if is_wide { wide(places) } else { narrow(places.min(DECIMAL128_MAX_PRECISION as i8)) };
    let scaled_digits = [first.0 as i8, -first.1, left_places, ADDED_PLACES, second.1.max(0)].map(i32::from);
    if operator == Operator::Divide && !is_wide && scaled_digits.iter().sum::<i32>() <= DECIMAL128_MAX_PRECISION.into()
    {
        left.cast(narrow(left_places));
        return Ok(Some(result));
    }
    left.cast(if left_places == first.1 { DataType::Decimal256(first.0, first.1) } else { wide(left_places) });
    right.cast(DataType::Decimal256(second.0, second.1));
    Ok((!is_wide || operator == Operator::Divide).then_some(result))
}

/// Has a `/` or a `//` judged by its two operands. It gives the quotient of a `//` that Arrow's operator would not truncate.
#[inline(never)] // Its frame would be on the stack once for each level of the tree.
pub fn divide(slash: &Divisor, operands: &mut [Operand]) -> Option<Operand> {
    let [left, right] = operands else { return None };
    if !slash.is_double && left.is_whole() && right.is_whole() {
        [&mut *left, &mut *right]
            .into_iter()
            .filter(|it| it.origin == Origin::BesideFloat)
            .for_each(|it| it.cast(DataType::Float64));
    }
    let has_no_places = |it: &Operand| it.data_type.is_null() || digits(&it.data_type).is_some_and(|it| it.1 <= 0);
    let sides = match (left.is_whole() && right.is_whole(), has_no_places(left) && has_no_places(right)) {
        (true, _) => Sides::Integers,
        (false, true) => Sides::Whole,
        (false, false) => Sides::Other,
    };
    slash.judge(sides);
    (slash.is_double && sides != Sides::Other).then_some(())?;
    let mut both = [left, right];
    both.iter().find(|it| it.data_type == DataType::UInt64 || it.data_type.is_decimal())?;
    make_constants_unsigned(&mut both);
    let result = match both[0].data_type {
        _ if both.iter().all(|it| it.data_type.is_unsigned_integer()) => return None,
        _ if sides == Sides::Integers => DataType::Int64,
        DataType::Decimal256(..) => DataType::Decimal256(DECIMAL256_MAX_PRECISION, 0),
        ref own @ DataType::Decimal128(_, 0) => own.clone(),
        _ => DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0),
    };
    let arguments = both.map(|it| std::mem::take(&mut it.expr));
    Some(Operand::new(whole_quotients(result.clone()).call(arguments.into()), result))
}

/// Where an unsigned number of 64 bits may give a negative one, the result is a `BIGINT`.
fn of_integers(left: &mut Operand, operator: Operator, right: &mut Operand) -> Option<DataType> {
    let mut sides = [left, right];
    sides.iter().find(|it| it.data_type == DataType::UInt64 || it.data_type.is_decimal())?;
    make_constants_unsigned(&mut sides);
    if operator != Operator::Minus && sides.iter().all(|it| it.data_type.is_unsigned_integer()) {
        return None;
    }
    sides.into_iter().for_each(|side| side.cast(ANY_INTEGER));
    Some(DataType::Int64)
}

/// A date stays one only if the interval that it meets is known to be whole days.
fn keep_hours(date: &mut Operand, interval: &Operand) {
    let is_whole_days = matches!(interval.expr.as_literal(),
        Some(ScalarValue::IntervalMonthDayNano(Some(it))) if it.nanoseconds % NANOSECONDS_IN_DAY == 0);
    if date.data_type == DataType::Date32 && matches!(interval.data_type, DataType::Interval(_)) && !is_whole_days {
        date.cast(DataType::Timestamp(TimeUnit::Microsecond, None));
    }
}

/// All the digits of an exact number, and those after its point.
pub fn digits(data_type: &DataType) -> Option<(u8, i8)> {
    match *data_type {
        DataType::Decimal128(digits, places) | DataType::Decimal256(digits, places) => Some((digits, places)),
        _ if data_type.is_integer() => digits(&ANY_INTEGER),
        _ => None,
    }
}
