//! Transcendental functions that give the same bits on every machine.
//!
//! DataFusion calls the system's C library, which picks its code by the processor, and differs between releases.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, Float64Array},
    compute,
    datatypes::{DataType, Float64Type},
};
use baton_expr::EvalError;
use datafusion_expr::ColumnarValue;

use super::conform;
use crate::simd;

/// The function of this name, or `None` if DataFusion's own is exact.
pub(super) fn apply(
    name: &str,
    arguments: &[ColumnarValue],
    data_type: &DataType,
    rows: usize,
) -> Result<Option<ArrayRef>, EvalError> {
    let floats = |value: &ColumnarValue| -> Result<Float64Array, EvalError> {
        Ok(conform(value.to_array(rows)?, &DataType::Float64)?.as_primitive::<Float64Type>().clone())
    };
    let result: Float64Array = match (arguments, unary(name), binary(name)) {
        _ if !data_type.is_floating() => return Ok(None),
        ([x], Some(function), _) => by_size(&floats(x)?, function),
        ([x, y], _, Some(function)) => {
            let (x, y) = (floats(x)?, floats(y)?);
            if name == "power" && x.iter().zip(&y).any(|(x, y)| x == Some(0.0) && y.is_some_and(|y| y < 0.0)) {
                return Err(EvalError::Invalid("zero raised to a negative power is undefined".into()));
            }
            compute::binary(&x, &y, function)?
        }
        _ => return Ok(None),
    };
    Ok(Some(Arc::new(result)))
}

/// The library's functions branch on the sign and the size of their argument. Taking like values together lets the
/// processor guess those branches, which halves the time.
fn by_size(values: &Float64Array, function: fn(f64) -> f64) -> Float64Array {
    const CLASSES: usize = 256;
    if values.len() < 4 * CLASSES {
        return values.unary(function);
    }
    let classes = simd::map(values.values(), |x| (x.to_bits() >> 48) as u8 & 0x7f | u8::from(x < 0.0) << 7);
    let (mut places, mut rows, mut results) = ([0u32; CLASSES], vec![0; values.len()], values.values().to_vec());
    classes.iter().for_each(|&class| places[usize::from(class)] += 1);
    places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
    for (&class, row) in classes.iter().zip(0u32..) {
        rows[places[usize::from(class)] as usize] = row;
        places[usize::from(class)] += 1;
    }
    rows.into_iter().for_each(|row| results[row as usize] = function(results[row as usize]));
    Float64Array::new(results.into(), values.nulls().cloned())
}

fn unary(name: &str) -> Option<fn(f64) -> f64> {
    Some(match name {
        "exp" => simd::exp,
        "ln" => simd::ln,
        "log2" => simd::log2,
        "log" | "log10" => simd::log10,
        "cbrt" => libm::cbrt,
        "sin" => libm::sin,
        "cos" => libm::cos,
        "tan" => libm::tan,
        "cot" => |x| 1.0 / libm::tan(x),
        "asin" => libm::asin,
        "acos" => libm::acos,
        "atan" => libm::atan,
        "sinh" => libm::sinh,
        "cosh" => libm::cosh,
        "tanh" => simd::tanh,
        "asinh" => libm::asinh,
        "acosh" => libm::acosh,
        "atanh" => libm::atanh,
        _ => return None,
    })
}

fn binary(name: &str) -> Option<fn(f64, f64) -> f64> {
    Some(match name {
        "power" => simd::power,
        "atan2" => libm::atan2,
        "log" => |base, x| simd::log10(x) / simd::log10(base),
        _ => return None,
    })
}

#[test]
fn the_order_of_the_calls_changes_no_result() {
    let values =
        Float64Array::from_iter((0..5000).map(|row| (row % 9 > 0).then(|| f64::from(row * 7919 % 999 - 400) / 70.0)));
    assert_eq!(by_size(&values, libm::tanh), values.unary(libm::tanh));
}
