//! Casts floating-point numbers to integers and decimals.
//!
//! For an integer, Arrow cuts the fraction off. Here it is rounded, and a half goes to the even side.
//!
//! For a decimal, Arrow multiplies by a power of ten in floating point, which makes up digits once the product has more than a float
//! holds: at 15 places, `79269.19` becomes `79269.190000000008192`. That is the cast by which SQL compares a decimal
//! with a float, so `amount = 79269.19` would be false for that very amount. Here such a number keeps its shortest
//! digits, which are the ones that were written.

use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, StringArray, UInt64Array},
    compute::{CastOptions, cast, cast_with_options, kernels::zip::zip, nullif, take},
    datatypes::{DataType, Float32Type, Float64Type},
    error::ArrowError,
};

use crate::{convert_leaves, partly_cast};

/// Below these, the rounding errors of a product add up to under a half, so Arrow's result is the nearest.
const LARGEST_DOUBLE_PRODUCT: f64 = (1u64 << 50) as f64;
const LARGEST_FLOAT_PRODUCT: f64 = (1u64 << 22) as f64;

/// Whether a cast between these types makes an integer or a decimal of some float, also inside a list, a struct or a map.
pub fn is_float_to_exact(from: &DataType, to: &DataType, is_try: bool) -> bool {
    with_exact_types(from, to, is_try) != *from
}

/// The first step of such a cast: it converts those floats, and leaves the rest of the cast to the caller. A number that
/// does not fit gives NULL if `is_try`, and otherwise an error.
pub fn floats_to_exact(values: &ArrayRef, to: &DataType, is_try: bool) -> Result<ArrayRef, ArrowError> {
    // A slice of a list still holds the items of the other rows, and those must not fail it.
    let own = match values.data_type().is_nested() {
        true => take(values, &UInt64Array::from_iter_values(0..values.len() as u64), None)?,
        false => values.clone(),
    };
    convert_leaves(&own, &with_exact_types(values.data_type(), to, is_try), &|floats, to| convert(floats, to, is_try))
}

/// The type `from`, with the integer or decimal in place of each float that a cast to `to` makes one of.
fn with_exact_types(from: &DataType, to: &DataType, is_try: bool) -> DataType {
    use DataType::*;
    partly_cast(from, to, is_try, |from, to| {
        matches!(from, Float32 | Float64) && (to.is_integer() || matches!(to, Decimal128(_, 0..) | Decimal256(_, 0..)))
    })
}

fn convert(floats: &ArrayRef, to: &DataType, is_try: bool) -> Result<ArrayRef, ArrowError> {
    let (narrow, wide) = (floats.as_primitive_opt::<Float32Type>(), cast(floats, &DataType::Float64)?);
    let options = CastOptions { safe: is_try, ..Default::default() };
    let (DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale)) = to else {
        let whole = wide.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even);
        return cast_with_options(&whole, to, &options);
    };
    let largest_product = if narrow.is_some() { LARGEST_FLOAT_PRODUCT } else { LARGEST_DOUBLE_PRODUCT };
    let largest = largest_product / (0..*scale).fold(1.0, |power, _| power * 10.0);
    let digits = |(row, value): (usize, Option<f64>)| {
        let value = value.filter(|value| value.is_finite() && value.abs() >= largest)?;
        Some(match narrow {
            // The shortest digits of a large whole number would end in zeros that it does not have.
            _ if value.fract() == 0.0 => format!("{value:.0}"),
            Some(narrow) => narrow.value(row).to_string(),
            None => value.to_string(),
        })
    };
    let digits: StringArray = wide.as_primitive::<Float64Type>().iter().enumerate().map(digits).collect();
    let has_digits: BooleanArray = digits.iter().map(|digits| Some(digits.is_some())).collect();
    let multiplied = cast_with_options(&nullif(floats, &has_digits)?, to, &options)?;
    zip(&has_digits, &cast_with_options(&digits, to, &options)?, &multiplied)
}
