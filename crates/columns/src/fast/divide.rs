//! Integer division and remainder without the processor's division, which takes one row at a time.

use arrow::datatypes::DataType;
use datafusion_expr::Operator;

use super::{
    both_valid,
    operand::{IntOperand, int_column, within},
};
use crate::{
    Column, Int, Ints,
    column::{Width, with_width},
    simd, with_ints,
};

/// Below this, a float holds every integer, and a rounded quotient never reaches the next integer.
const EXACT_IN_FLOATS: u64 = 1 << 53;
/// Below this, a product with a rounded reciprocal is off by less than a half.
const EXACT_BY_RECIPROCAL: u64 = 1 << 50;

pub(super) fn apply(operator: Operator, left: &Column, right: &Column, data_type: &DataType) -> Option<Column> {
    let (mut x, mut y) = (IntOperand::typed(left, data_type)?, IntOperand::typed(right, data_type)?);
    let (rows, nulls) = (left.rows(), both_valid(left, right));
    if x.magnitude().max(y.magnitude()) >= EXACT_IN_FLOATS {
        (x, y) = (x.tightened(), y.tightened());
    }
    if x.magnitude().max(y.magnitude()) >= EXACT_IN_FLOATS {
        return None;
    }
    if y.min <= 0 && y.max >= 0 {
        let zeros = with_ints!(right.ints()?, |slots| simd::bits(slots, |slot| slot.wide() == 0));
        if nulls.as_ref().map_or_else(|| zeros.has_true(), |nulls| (&zeros & nulls.inner()).has_true()) {
            return None;
        }
    }
    let (min, max) = quotient_bounds(x, y);
    let bounds = within(data_type, min.into(), max.into())?;
    if let (Operator::Modulo, Some(ints), None, 1..=0x7fff_ffff) = (operator, x.ints, y.ints, y.min)
        && x.magnitude() < EXACT_BY_RECIPROCAL
    {
        return Some(Column::from_ints(data_type.clone(), remainders(ints, y.min), nulls));
    }
    let quotients = match (x.ints, y.ints) {
        (Some(ints), None) if y.min > 0 && x.magnitude().max(y.magnitude()) < 1 << 31 => {
            by_constant(ints, y.min, bounds)
        }
        (Some(ints), None) if y.min > 0 && x.magnitude().max(y.magnitude()) < EXACT_BY_RECIPROCAL => {
            let divide = by_reciprocal(y.min);
            // SAFETY: a quotient is no larger than its dividend.
            let divide = move |dividend: i64| unsafe { divide(dividend as f64).0.to_int_unchecked::<i64>() };
            Ints::bounded(simd::map(&ints.to_buffer(), divide), min, max)
        }
        _ => by_floats(x, y, rows, bounds),
    };
    if operator == Operator::Divide {
        return Some(Column::from_ints(data_type.clone(), quotients, nulls));
    }
    // Under a NULL the divisor may be zero. It then counts as one, and leaves no remainder.
    let limit = y.magnitude().max(1) as i64 - 1;
    let bounds = (x.min.clamp(-limit, 0), x.max.clamp(0, limit));
    Some(with_width!(Width::holding(bounds.0, bounds.1).max(y.width()), |T| {
        let (quotients, y) = (IntOperand::of(&quotients).cast::<T>(), y.cast::<T>());
        let whole = simd::zip(quotients.side(), y.side(), rows, |q, b| q.wrapping_mul(if b == 0 { 1 } else { b }));
        let slots = simd::zip(x.cast::<T>().side(), simd::Side::Slots(&whole), rows, T::wrapping_sub);
        int_column(data_type, slots, bounds, nulls)
    }))
}

fn quotient_bounds(x: IntOperand, y: IntOperand) -> (i64, i64) {
    if y.min < 0 {
        return (-(x.magnitude() as i64), x.magnitude() as i64);
    }
    let (least, greatest) = (y.min.max(1), y.max.max(1));
    ((x.min / least).min(x.min / greatest), (x.max / least).max(x.max / greatest))
}

/// Multiplies by a reciprocal that is rounded up, with enough bits to be exact for 31-bit dividends (Granlund and
/// Montgomery, 1994).
fn by_constant(dividends: &Ints, divisor: i64, (min, max): (i64, i64)) -> Ints {
    let bits = (divisor as u64).next_power_of_two().trailing_zeros();
    // The same for 15 bits, of which a register holds four times as many.
    if dividends.width() <= Width::I16 && dividends.min() > i16::MIN.into() && bits < 16 {
        let reciprocal = (1u64 << (15 + bits)).div_ceil(divisor as u64) as u16;
        return Ints::of_each(&dividends.to_buffer::<i16>(), min, max, move |dividend| {
            let high = ((u32::from(dividend.unsigned_abs() << 1) * u32::from(reciprocal)) >> 16) as u16;
            (((high >> bits) as i16 ^ dividend >> 15) - (dividend >> 15)).into()
        });
    }
    let reciprocal = (1u64 << (31 + bits)).div_ceil(divisor as u64) as u32;
    Ints::of_each(&dividends.to_buffer::<i32>(), min, max, move |dividend| {
        let high = ((u64::from(dividend.unsigned_abs() << 1) * u64::from(reciprocal)) >> 32) as u32;
        // Given an `if`, the compiler multiplies once for each sign.
        (((high >> bits) as i32 ^ dividend >> 31) - (dividend >> 31)).into()
    })
}

/// In one pass, and with no column of quotients between.
fn remainders(dividends: &Ints, divisor: i64) -> Ints {
    let (divide, limit) = (by_reciprocal(divisor), divisor - 1);
    // SAFETY: a remainder is smaller than its divisor.
    let remainder = move |dividend: f64| unsafe { divide(dividend).1.to_int_unchecked::<i32>() };
    let (min, max) = (dividends.min().clamp(-limit, 0), dividends.max().clamp(0, limit));
    let slots = with_ints!(dividends, |slots| simd::map(slots, move |slot| remainder(slot.wide() as f64)));
    with_width!(Width::holding(min, max), |T| Ints::bounded(Ints::bounded(slots, min, max).to_buffer::<T>(), min, max))
}

/// The quotient and the remainder. The nearest integer to the product is the quotient, or one more.
#[inline(always)]
fn by_reciprocal(divisor: i64) -> impl Fn(f64) -> (f64, f64) + Copy {
    /// Adding this rounds to an integer.
    const WHOLE: f64 = (1u64 << 52) as f64;
    let (divisor, reciprocal) = (divisor as f64, 1.0 / divisor as f64);
    #[inline(always)]
    move |dividend: f64| {
        let near = dividend.abs() * reciprocal + WHOLE - WHOLE;
        let rest = dividend.abs() - near * divisor;
        let (quotient, rest) = if rest < 0.0 { (near - 1.0, rest + divisor) } else { (near, rest) };
        (quotient.copysign(dividend), rest.copysign(dividend))
    }
}

fn by_floats(x: IntOperand, y: IntOperand, rows: usize, (min, max): (i64, i64)) -> Ints {
    let divide = |a: f64, b: f64| a / if b == 0.0 { 1.0 } else { b };
    if x.magnitude().max(y.magnitude()) < 1 << 31 {
        // SAFETY: a quotient is no larger than its dividend.
        let divide = move |a: i32, b: i32| unsafe { divide(a.into(), b.into()).to_int_unchecked::<i32>() };
        return Ints::bounded(simd::zip(x.cast().side(), y.cast().side(), rows, divide), min, max);
    }
    // SAFETY: as above.
    let divide = move |a: i64, b: i64| unsafe { divide(a as f64, b as f64).to_int_unchecked::<i64>() };
    Ints::bounded(simd::zip(x.cast().side(), y.cast().side(), rows, divide), min, max)
}
