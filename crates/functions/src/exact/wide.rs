//! The sum of decimals, durations, and integers of any width.

use arrow::{
    array::AsArray,
    compute::cast,
    datatypes::{DataType, Decimal128Type, Decimal256Type, i256},
};
use baton_columns::{Column, Int, with_ints};

use crate::Result;

/// The sum is `low + carries * 2^256`.
#[derive(Clone, Copy, Default)]
pub(crate) struct WideSum {
    pub low: i256,
    pub carries: i64,
}

impl WideSum {
    #[inline]
    pub fn add(&mut self, term: i256) {
        let (low, wrapped) = self.low.overflowing_add(term);
        self.low = low;
        if wrapped {
            self.carries += if term.is_negative() { -1 } else { 1 };
        }
    }

    /// The sum, unless it takes more than 256 bits.
    pub fn get(&self) -> Option<i256> {
        (self.carries == 0).then_some(self.low)
    }
}

/// How many digits a decimal type has after the point.
pub fn decimal_scale(data_type: &DataType) -> Option<i8> {
    use DataType::*;
    match data_type {
        Decimal32(_, scale) | Decimal64(_, scale) | Decimal128(_, scale) | Decimal256(_, scale) => Some(*scale),
        _ => None,
    }
}

/// Each row, in the least unit of the column's type.
pub(crate) fn wide_terms(column: &Column) -> Result<Vec<i256>> {
    if let Some(ints) = column.ints() {
        return Ok(with_ints!(ints, |slots| slots.iter().map(|slot| i256::from(slot.wide())).collect()));
    }
    let array = column.to_arrow()?;
    let array = match array.data_type() {
        DataType::Decimal128(..) => {
            return Ok(array
                .as_primitive::<Decimal128Type>()
                .values()
                .iter()
                .map(|&term| i256::from_i128(term))
                .collect());
        }
        DataType::Decimal256(..) => array,
        DataType::Duration(_) => return wide_terms(&Column::from_arrow(&cast(&array, &DataType::Int64)?)),
        other => cast(&array, &DataType::Decimal256(76, decimal_scale(other).unwrap_or(0)))?,
    };
    Ok(array.as_primitive::<Decimal256Type>().values().to_vec())
}
