//! A kernel's view of an argument: a constant stays one value.

use arrow::{
    buffer::{NullBuffer, ScalarBuffer},
    datatypes::{ArrowNativeType, DataType},
};
use datafusion_common::ScalarValue;

use crate::{
    Column, Int, Ints,
    column::{Width, constant_int},
    simd::Side,
};

/// An integer argument, and bounds on all its slots.
#[derive(Clone, Copy)]
pub(super) struct IntOperand<'a> {
    /// `None` if every slot is `min`.
    pub ints: Option<&'a Ints>,
    pub min: i64,
    pub max: i64,
}

/// An argument in the width that a kernel works in.
pub(super) enum Operand<T: ArrowNativeType> {
    Constant(T),
    Slots(ScalarBuffer<T>),
}

impl<'a> IntOperand<'a> {
    /// Also for a date, a timestamp, or the units of a decimal.
    pub fn new(column: &'a Column) -> Option<Self> {
        let (data_type, constant) = (column.data_type(), column.as_constant());
        if let Some(&ScalarValue::Decimal128(Some(units), ..)) = constant {
            return units.try_into().ok().map(Self::constant);
        }
        match constant.and_then(constant_int) {
            Some(value) => Some(Self::constant(value)),
            None if data_type.is_integer() || data_type.is_temporal() || data_type.is_decimal() => {
                column.ints().map(Self::of)
            }
            None => None,
        }
    }

    /// Only for a column of this integer type.
    pub fn typed(column: &'a Column, data_type: &DataType) -> Option<Self> {
        if column.data_type() == data_type && data_type.is_integer() { Self::new(column) } else { None }
    }

    pub fn constant(value: i64) -> Self {
        Self { ints: None, min: value, max: value }
    }

    pub fn of(ints: &'a Ints) -> Self {
        Self { ints: Some(ints).filter(|ints| ints.min() < ints.max()), min: ints.min(), max: ints.max() }
    }

    /// The same with exact bounds, for a pass over it. Bounds get loose through arithmetic and filters.
    pub fn tightened(self) -> Self {
        let (min, max) = self.ints.map_or((self.min, self.max), Ints::exact_bounds);
        Self { min, max, ..self }
    }

    /// The width in which it can be read without a copy.
    pub fn width(&self) -> Width {
        self.ints.map_or_else(|| Width::holding(self.min, self.max), Ints::width)
    }

    /// The greatest absolute value.
    pub fn magnitude(&self) -> u64 {
        self.min.unsigned_abs().max(self.max.unsigned_abs())
    }

    /// Its low bits, as `T`.
    pub fn cast<T: Int>(&self) -> Operand<T> {
        self.ints.map_or(Operand::Constant(T::wrap(self.min)), |ints| Operand::Slots(ints.to_buffer()))
    }
}

impl<T: ArrowNativeType> Operand<T> {
    pub fn side(&self) -> Side<'_, T> {
        match self {
            Self::Constant(value) => Side::Constant(*value),
            Self::Slots(slots) => Side::Slots(slots),
        }
    }
}

/// `min..=max`, if an integer type holds all of it, and `i64` does.
pub(super) fn within(data_type: &DataType, min: i128, max: i128) -> Option<(i64, i64)> {
    let bits = 8 * data_type.primitive_width().filter(|_| data_type.is_integer())?;
    let range = if data_type.is_signed_integer() { -(1i128 << (bits - 1))..1 << (bits - 1) } else { 0..1 << bits };
    (range.contains(&min) && range.contains(&max)).then_some((min.try_into().ok()?, max.try_into().ok()?))
}

/// A column of `slots`, which are within `bounds`.
pub(super) fn int_column<T: Int>(
    data_type: &DataType,
    slots: Vec<T>,
    (min, max): (i64, i64),
    nulls: Option<NullBuffer>,
) -> Column {
    Column::from_ints(data_type.clone(), Ints::bounded(slots, min, max), nulls)
}
