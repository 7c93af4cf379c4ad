//! Finds the overflows that Arrow and DataFusion hide behind a NULL, an infinity or a number that has wrapped around.

use arrow::{
    array::{Array, ArrayRef, AsArray},
    compute::{self, kernels::zip::zip},
    datatypes::{DataType, Float64Type, Int64Type},
};
use baton_expr::EvalError;
use datafusion_expr::ColumnarValue;

use super::conform;

/// Arrow takes the count modulo the type's width, so `1 << 64` would be 1.
pub(super) fn check_shift(values: &ArrayRef, counts: &ArrayRef) -> Result<(), EvalError> {
    let Some(bits) = values.data_type().primitive_width().map(|bytes| 8 * bytes as i64) else { return Ok(()) };
    let counts = conform(compute::nullif(counts, &compute::is_null(values)?)?, &DataType::Int64)?;
    match counts.as_primitive::<Int64Type>().iter().flatten().find(|count| !(0..bits).contains(count)) {
        Some(count) => Err(EvalError::Invalid(format!("a number of {bits} bits cannot be shifted by {count}"))),
        None => Ok(()),
    }
}

/// The result of the function `name`, given DataFusion's.
pub(super) fn check_result(
    name: &str,
    arguments: &[ColumnarValue],
    result: ColumnarValue,
    rows: usize,
) -> Result<ColumnarValue, EvalError> {
    match (name, arguments) {
        // The milliseconds of a duration of 25 days are too many for the result's type.
        ("date_part", [_, value]) if matches!(value.data_type(), DataType::Duration(_)) => {
            if result.to_array(rows)?.null_count() > value.to_array(rows)?.null_count() {
                let cause = "this part of a duration overflows an INT; `date_part('epoch', ...)` gives its seconds";
                return Err(EvalError::Invalid(cause.into()));
            }
            Ok(result)
        }
        // They multiply by a power of ten first. A number for which that overflows has no digits to lose.
        ("round" | "trunc", [value, _]) if result.data_type().is_floating() => {
            let (values, results) = (conform(value.to_array(rows)?, &result.data_type())?, result.to_array(rows)?);
            let wide = conform(results.clone(), &DataType::Float64)?;
            let is_lost = arrow::array::BooleanArray::from_unary(wide.as_primitive::<Float64Type>(), f64::is_infinite);
            Ok(ColumnarValue::Array(zip(&is_lost, &values, &results)?))
        }
        _ => Ok(result),
    }
}
