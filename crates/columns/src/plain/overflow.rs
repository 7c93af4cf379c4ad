//! Finds the overflows that Arrow and DataFusion hide behind a NULL, an infinity or a number that has wrapped around.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, Float64Array},
    compute,
    datatypes::{DataType, Decimal128Type, Float64Type, Int64Type, TimeUnit},
};
use baton_expr::EvalError;
use datafusion_expr::ColumnarValue;

use super::conform;

/// Arrow takes the count modulo the type's width, so `1 << 64` would be 1, and it drops the bits that do not fit.
pub(super) fn check_shift(values: &ArrayRef, counts: &ArrayRef, is_left: bool) -> Result<(), EvalError> {
    let Some(bits) = values.data_type().primitive_width().map(|bytes| 8 * bytes as i64) else { return Ok(()) };
    let counts = conform(compute::nullif(counts, &compute::is_null(values)?)?, &DataType::Int64)?;
    let counts = counts.as_primitive::<Int64Type>();
    if let Some(count) = counts.iter().flatten().find(|count| !(0..bits).contains(count)) {
        return Err(EvalError::Invalid(format!("a number of {bits} bits cannot be shifted by {count}")));
    }
    if is_left {
        let room = bits - i64::from(values.data_type().is_signed_integer());
        let values = conform(values.clone(), &DataType::Decimal128(38, 0))?;
        let mut pairs = values.as_primitive::<Decimal128Type>().iter().zip(counts).filter_map(|(a, b)| a.zip(b));
        if pairs.any(|(value, count)| !matches!((value << count) >> room, 0 | -1)) {
            return Err(EvalError::Invalid(format!("`<<` overflows a number of {bits} bits")));
        }
    }
    Ok(())
}

/// The numbers that are times of day in this unit. Arrow would take any other for one too.
pub(super) fn within_a_day(numbers: &ArrayRef, unit: TimeUnit, is_try: bool) -> Result<ArrayRef, EvalError> {
    let day = match unit {
        TimeUnit::Second => 86_400.0,
        TimeUnit::Millisecond => 86_400e3,
        TimeUnit::Microsecond => 86_400e6,
        TimeUnit::Nanosecond => 86_400e9,
    };
    let counts = floats(&numbers.clone().into(), numbers.len())?;
    let is_outside = BooleanArray::from_unary(&counts, |count| !(0.0..=day).contains(&count));
    if !is_try && is_outside.true_count() > 0 {
        return Err(EvalError::Invalid("this number overflows a time of day".into()));
    }
    Ok(compute::nullif(numbers, &is_outside)?)
}

/// The functions that make a time of a number would take the nearest that fits, and 0 for a NaN.
pub(super) fn check_arguments(name: &str, arguments: &[ColumnarValue], rows: usize) -> Result<(), EvalError> {
    let units_in_one = match name {
        "to_timestamp" => 1e9,
        "to_timestamp_seconds" | "to_timestamp_millis" | "to_timestamp_micros" | "to_timestamp_nanos" => 1.0,
        "to_unixtime" | "to_date" => 1.0,
        _ => return Ok(()),
    };
    let is_inexact = |it: &&ColumnarValue| it.data_type().is_numeric() && !it.data_type().is_integer();
    let Some(numbers) = arguments.first().filter(is_inexact) else { return Ok(()) };
    if floats(numbers, rows)?.iter().flatten().all(|number| (number * units_in_one).abs() < i64::MAX as f64) {
        return Ok(());
    }
    Err(EvalError::Invalid(format!("this number overflows the result of `{name}`")))
}

/// The result of the function `name`, given DataFusion's.
pub(super) fn check_result(
    name: &str,
    arguments: &[ColumnarValue],
    result: ColumnarValue,
    rows: usize,
) -> Result<ColumnarValue, EvalError> {
    match (name, arguments) {
        ("date_part", [ColumnarValue::Scalar(part), value]) if !part.is_null() => {
            if result.to_array(rows)?.null_count() > value.to_array(rows)?.logical_null_count() {
                return Err(EvalError::Invalid("`date_part` overflows for this value".into()));
            }
            Ok(result)
        }
        ("to_char", [value, _]) if matches!(value.data_type(), DataType::Duration(_)) => {
            let texts = conform(result.to_array(rows)?, &DataType::Utf8)?;
            if texts.as_string::<i32>().iter().any(|text| text == Some("<invalid>")) {
                return Err(EvalError::Invalid("`to_char` overflows for this duration".into()));
            }
            Ok(result)
        }
        // It gives 0 if the power of ten does not fit the type, even where half of that power does.
        ("round", [value, places]) if result.data_type().is_integer() => {
            let wide = |it: &ColumnarValue| conform(it.to_array(rows)?, &DataType::Decimal128(38, 0));
            let (values, places, results) = (wide(value)?, wide(places)?, wide(&result)?);
            let [values, places, results] = [&values, &places, &results].map(|it| it.as_primitive::<Decimal128Type>());
            let is_lost = |row| {
                let power = 10_i128.pow((-places.value(row)).clamp(0, 30) as u32);
                results.is_valid(row) && results.value(row) == 0 && 2 * values.value(row).abs() >= power
            };
            if (0..rows).any(is_lost) {
                return Err(EvalError::Invalid("the rounded number overflows".into()));
            }
            Ok(result)
        }
        ("round" | "trunc", [value, places]) if result.data_type().is_floating() => {
            let (values, places, results) = (floats(value, rows)?, floats(places, rows)?, floats(&result, rows)?);
            let mend =
                |row| results.is_valid(row).then(|| rounded(values.value(row), places.value(row), results.value(row)));
            let results = (0..rows).map(|row| mend(row).transpose()).collect::<Result<Float64Array, _>>()?;
            Ok(conform(Arc::new(results), &result.data_type())?.into())
        }
        _ => Ok(result),
    }
}

/// `round` and `trunc` multiply by a power of ten first, which may overflow or be 0.
fn rounded(value: f64, places: f64, result: f64) -> Result<f64, EvalError> {
    if result.is_finite() {
        Ok(result)
    } else if places >= 0.0 || !value.is_finite() {
        // Such a number has no digits to lose.
        Ok(value)
    } else if result.is_nan() {
        Ok(0f64.copysign(value))
    } else {
        Err(EvalError::Invalid("the rounded number overflows".into()))
    }
}

fn floats(value: &ColumnarValue, rows: usize) -> Result<Float64Array, EvalError> {
    Ok(conform(value.to_array(rows)?, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
}
