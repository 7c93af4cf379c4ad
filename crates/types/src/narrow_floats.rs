//! Casts to `FLOAT`. Arrow makes an infinity of a number that is too large for one.

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray},
    compute::{CastOptions, cast, cast_with_options, nullif},
    datatypes::{DataType, Float64Type},
    error::ArrowError,
};

use crate::{convert_leaves, partly_cast};

/// Whether a cast between these types may make a float too narrow for its number, also inside a list, a struct or a map.
pub fn may_overflow_a_float(from: &DataType, to: &DataType, is_try: bool) -> bool {
    partly_cast(from, to, is_try, narrows) != *from
}

/// The first step of such a cast: it converts those numbers, and leaves the rest of the cast to the caller. One that does
/// not fit gives NULL if `is_try`, and otherwise an error.
pub fn to_narrow_floats(values: &ArrayRef, to: &DataType, is_try: bool) -> Result<ArrayRef, ArrowError> {
    let wanted = partly_cast(values.data_type(), to, is_try, narrows);
    convert_leaves(values, &wanted, &|numbers, to| convert(numbers, to, is_try))
}

fn narrows(from: &DataType, to: &DataType) -> bool {
    use DataType::*;
    match to {
        Float32 => matches!(from, Float64 | Decimal256(..) | Utf8),
        Float16 => from.is_integer() || matches!(from, Float32 | Float64 | Utf8),
        _ => false,
    }
}

fn convert(numbers: &ArrayRef, to: &DataType, is_try: bool) -> Result<ArrayRef, ArrowError> {
    let floats = cast_with_options(numbers, to, &CastOptions { safe: is_try, ..Default::default() })?;
    let are_infinite = |values: &ArrayRef| -> Result<_, ArrowError> {
        Ok(BooleanArray::from_unary(cast(values, &DataType::Float64)?.as_primitive::<Float64Type>(), f64::is_infinite))
    };
    let were_infinite = match numbers.as_string_opt::<i32>() {
        Some(texts) => BooleanArray::from_unary(texts, |text| !text.contains(|it: char| it.is_ascii_digit())),
        None => are_infinite(numbers)?,
    };
    let overflows = BooleanArray::from_binary(&are_infinite(&floats)?, &were_infinite, |is, was| is && !was);
    if !is_try && overflows.true_count() > 0 {
        return Err(ArrowError::CastError("this number overflows a FLOAT".into()));
    }
    nullif(&floats, &overflows)
}
