//! SQL's numbers and conditions in a program. The bits are those of the plain kernels.
//!
//! An integer, a date or the units of a decimal are held as a float, which is exact below 2^51. Its range follows from
//! those of the columns, so it is uniform, and so is the guard against an overflow.

use arrow::datatypes::DataType;
use baton_columns::{constant_int, is_stored_as_ints};
use baton_vector::{Op, Value};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

const GREATEST_WHOLE: f64 = ((1u64 << 51) - 1) as f64;
/// Adding this rounds a small float to an integer, and leaves that in the low bits.
const ROUNDER: f64 = (3u64 << 51) as f64;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Number<'a> {
    /// A float or a mask. Under a NULL it may be anything within the range.
    pub value: Value<'a>,
    pub valid: Value<'a>,
    /// Of a whole number: bounds on all its rows.
    pub range: Option<[Value<'a>; 2]>,
    /// Whether a whole number may be held as -0.0.
    pub has_negative_zero: bool,
    /// Whether a float is known to be an integer's.
    pub is_cast: bool,
}

pub(super) fn is_whole(data_type: &DataType) -> bool {
    is_stored_as_ints(data_type) || matches!(data_type, DataType::Decimal128(_, 0..=15))
}

pub(super) fn is_number(data_type: &DataType) -> bool {
    is_whole(data_type) || matches!(data_type, DataType::Float64 | DataType::Boolean)
}

/// How a program holds a constant that is not NULL.
pub(super) fn word_of(value: &ScalarValue) -> Option<u64> {
    match *value {
        ScalarValue::Float64(float) => float.map(f64::to_bits),
        ScalarValue::Boolean(bool) => bool.map(|bool| u64::from(bool).wrapping_neg()),
        ScalarValue::Decimal128(units, ..) => units.map(|units| (units as f64).to_bits()),
        ScalarValue::TimestampMicrosecond(time, _) => time.map(|time| (time as f64).to_bits()),
        _ => constant_int(value).map(|int| (int as f64).to_bits()),
    }
}

impl<'a> Number<'a> {
    /// A float or a condition that is never NULL.
    pub fn new(value: Value<'a>) -> Self {
        Self { value, valid: value.builder().mask(true), range: None, has_negative_zero: false, is_cast: false }
    }

    /// A whole number between these constants.
    pub fn whole(value: Value<'a>, range: [f64; 2]) -> Self {
        Self { range: Some(range.map(|bound| value.builder().float(bound))), ..Self::new(value) }
    }

    /// A float or a condition that is NULL where this is.
    pub fn with(self, value: Value<'a>) -> Self {
        Self { valid: self.valid, ..Self::new(value) }
    }

    /// The same where either is.
    pub fn with_both(self, other: Self, value: Value<'a>) -> Self {
        Self { valid: self.valid & other.valid, ..Self::new(value) }
    }

    /// Gives it a range, which must fit its type.
    pub fn within(self, [low, high]: [Value<'a>; 2], data_type: &DataType) -> Self {
        let (least, greatest) = limits(data_type);
        (high.zip(Op::NotAtMost, greatest) | (-low).zip(Op::NotAtMost, -least)).forbid();
        Self { range: Some([low, high]), ..self }
    }

    pub fn is_never_null(self) -> bool {
        self.valid.as_word() == Some(u64::MAX)
    }

    /// Of a condition: the rows in which it is true.
    pub fn is_true(self) -> Value<'a> {
        self.value & self.valid
    }

    /// A whole number as an integer of 64 bits.
    pub fn to_ints(self) -> Value<'a> {
        (self.value + ROUNDER).zip(Op::SubtractInts, ROUNDER)
    }

    /// This where `mask` is true, and `other` elsewhere.
    pub fn or_else(self, mask: Value<'a>, other: Self) -> Self {
        let valid = mask.select(self.valid, other.valid);
        match [self, other].map(|side| side.valid.as_word() == Some(0)) {
            [true, _] => Self { valid, ..other },
            [_, true] => Self { valid, ..self },
            _ => Self {
                value: mask.select(self.value, other.value),
                valid,
                range: self.range.zip(other.range).map(|(a, b)| [a[0].zip(Op::Min, b[0]), a[1].zip(Op::Max, b[1])]),
                has_negative_zero: self.has_negative_zero || other.has_negative_zero,
                is_cast: self.is_cast && other.is_cast,
            },
        }
    }

    /// The rows in which it is no NaN.
    fn is_ordered(self) -> Value<'a> {
        if self.range.is_some() || self.is_cast {
            self.value.builder().mask(true)
        } else {
            self.value.zip(Op::Equal, self.value)
        }
    }

    /// Of two numbers. NaN is the greatest, and equals itself.
    pub fn compare(self, operator: Operator, other: Self) -> Value<'a> {
        let (x, y) = (self.value, other.value);
        match operator {
            Operator::Eq => x.zip(Op::Equal, y) | !(self.is_ordered() | other.is_ordered()),
            Operator::NotEq => x.zip(Op::NotEqual, y) & (self.is_ordered() | other.is_ordered()),
            Operator::Gt => x.zip(Op::NotAtMost, y) & other.is_ordered(),
            Operator::LtEq => x.zip(Op::AtMost, y) | !other.is_ordered(),
            Operator::Lt => other.compare(Operator::Gt, self),
            _ => other.compare(Operator::LtEq, self),
        }
    }

    /// The lesser or the greater of two that are NULL in the same rows. NaN is the greatest, and -0.0 is less than 0.0.
    pub fn extreme(self, is_least: bool, other: Self) -> Self {
        let (op, x, y) = (if is_least { Op::Min } else { Op::Max }, self.value, other.value);
        if let Some((a, b)) = self.range.zip(other.range) {
            let has_negative_zero = self.has_negative_zero || other.has_negative_zero;
            return Self {
                value: x.zip(op, y),
                range: Some([0, 1].map(|at| a[at].zip(op, b[at]))),
                has_negative_zero,
                ..self
            };
        }
        let is_plain = |bound: Value| bound.as_float().is_some_and(|bound| bound.abs() > 0.0);
        self.with(match (is_least, is_plain(x), is_plain(y)) {
            (true, _, true) | (false, true, _) => x.zip(op, y),
            (true, true, _) | (false, _, true) => y.zip(op, x),
            (true, ..) => x.zip(Op::Equal, y).select(x | y, other.is_ordered().select(x.zip(op, y), x)),
            (false, ..) => x.zip(Op::Equal, y).select(x & y, self.is_ordered().select(x.zip(op, y), x)),
        })
    }

    /// A sum, a difference or a product of whole numbers.
    pub fn arithmetic(self, op: Op, other: Self, data_type: &DataType) -> Option<Self> {
        let ([a, b], [c, d]) = (self.range?, other.range?);
        let range = match op {
            Op::Add => [a + c, b + d],
            Op::Subtract => [a - d, b - c],
            _ => [Op::Min, Op::Max].map(|pick| (a * c).zip(pick, a * d).zip(pick, (b * c).zip(pick, b * d))),
        };
        let is_positive = |factor: Self| factor.value.as_float().is_some_and(|factor| factor > 0.0);
        let may_make_one = op == Op::Multiply && !is_positive(self) && !is_positive(other);
        let has_negative_zero = may_make_one || self.has_negative_zero || other.has_negative_zero;
        Some(
            Self { has_negative_zero, ..self.with_both(other, self.value.zip(op, other.value)) }
                .within(range, data_type),
        )
    }

    /// The quotient and the remainder of whole numbers. No row that is `live` may divide by zero.
    pub fn divide(self, other: Self, live: Value<'a>, data_type: &DataType) -> Option<[Self; 2]> {
        let (x, [low, high], [least, greatest]) = (self.value, self.range?, other.range?);
        let size = |low: Value<'a>, high: Value<'a>| low.abs().zip(Op::Max, high.abs());
        let (divisor, quotient, range) = match other.value.as_float().filter(|divisor| *divisor >= 1.0) {
            // Half a unit more keeps the product away from any integer, by more than its error.
            Some(divisor) => {
                size(low, high).zip(Op::NotAtMost, GREATEST_WHOLE / 4.0).forbid();
                let quotient = |x: Value<'a>| x.mul_add(1.0 / divisor, x.sign_of(0.5 / divisor)).map(Op::Truncate);
                (other.value, quotient(x), [low, high].map(quotient))
            }
            None => {
                let is_zero = other.value.zip(Op::Equal, 0.0);
                (is_zero & live & self.valid & other.valid).forbid();
                let (divisor, is_negative) = (is_zero.select(1.0, other.value), least.zip(Op::Less, 0.0));
                let range = [(-size(low, high), low.zip(Op::Min, 0.0)), (size(low, high), high.zip(Op::Max, 0.0))];
                (divisor, (x / divisor).map(Op::Truncate), range.map(|(any, usual)| is_negative.select(any, usual)))
            }
        };
        let limit = size(least, greatest).zip(Op::Max, 1.0) - 1.0;
        let rest = [low.zip(Op::Max, -limit).zip(Op::Min, 0.0), high.zip(Op::Min, limit).zip(Op::Max, 0.0)];
        let result =
            |value, range| Self { has_negative_zero: true, ..self.with_both(other, value) }.within(range, data_type);
        Some([result(quotient, range), result(quotient.mul_add(-divisor, x), rest)])
    }

    /// A whole number as a float.
    pub fn to_float(self) -> Self {
        Self { is_cast: true, ..self.with(if self.has_negative_zero { self.value + 0.0 } else { self.value }) }
    }

    /// A quotient of floats.
    pub fn over(self, divisor: Self) -> Self {
        self.with_both(divisor, self.value.over(divisor.value, self.is_cast))
    }

    /// The nearest integer to a float, as `data_type`. It must be a small one in the rows that are `live`.
    pub fn to_whole(self, live: Value<'a>, data_type: &DataType) -> Self {
        // It has no range of its own, and a product of it should still have room.
        const LIMIT: f64 = (1u64 << 36) as f64;
        let (rounded, (least, greatest)) = (self.value.map(Op::Nearest), limits(data_type));
        let range = [least.max(-LIMIT), greatest.min(LIMIT)];
        let value = rounded.zip(Op::Max, range[0]).zip(Op::Min, range[1]);
        (value.zip(Op::NotEqual, rounded) & live & self.valid).forbid();
        Self { valid: self.valid, has_negative_zero: true, ..Self::whole(value, range) }
    }
}

fn limits(data_type: &DataType) -> (f64, f64) {
    let (least, greatest) = match (data_type, data_type.primitive_width().map_or(64, |bytes| 8 * bytes as i32)) {
        (&DataType::Decimal128(digits, _), _) => {
            let greatest = 10u128.pow(digits.into()) as f64 - 1.0;
            (-greatest, greatest)
        }
        (_, bits) if data_type.is_unsigned_integer() => (0.0, (1u128 << bits) as f64 - 1.0),
        (_, bits) => (-((1u128 << (bits - 1)) as f64), (1u128 << (bits - 1)) as f64 - 1.0),
    };
    (least.max(-GREATEST_WHOLE), greatest.min(GREATEST_WHOLE))
}
