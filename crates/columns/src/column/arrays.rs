//! Conversions between Arrow's own arrays.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, make_array},
    compute::{self, CastOptions},
    datatypes::{DataType, Float32Type, Float64Type},
};
use baton_expr::EvalError;

use crate::canonical_bits;

/// `array` in exactly the given type.
pub(crate) fn conform(array: ArrayRef, data_type: &DataType) -> Result<ArrayRef, EvalError> {
    if array.data_type() == data_type {
        return Ok(array);
    }
    Ok(compute::cast_with_options(&array, data_type, &CastOptions { safe: false, ..Default::default() })?)
}

/// The same values, with one zero and one NaN, so that Arrow's total order is SQL's.
pub(crate) fn comparable(array: &ArrayRef) -> ArrayRef {
    map_floats(array, |float| f64::from_bits(canonical_bits(float)))
}

/// The same values with one NaN. Each zero keeps its sign.
pub(crate) fn with_one_nan(array: &ArrayRef) -> ArrayRef {
    map_floats(array, |float| if float.is_nan() { f64::NAN } else { float })
}

fn map_floats(array: &ArrayRef, change: impl Fn(f64) -> f64 + Copy) -> ArrayRef {
    if let Some(floats) = array.as_primitive_opt::<Float64Type>() {
        Arc::new(floats.unary::<_, Float64Type>(change))
    } else if let Some(floats) = array.as_primitive_opt::<Float32Type>() {
        Arc::new(
            floats.unary::<_, Float32Type>(|float| if float.is_nan() { f32::NAN } else { change(float.into()) as f32 }),
        )
    } else if array.data_type().is_nested() {
        let data = array.to_data();
        let children = data.child_data().iter().map(|child| map_floats(&make_array(child.clone()), change).to_data());
        make_array(
            data.clone().into_builder().child_data(children.collect()).build().expect("the children keep their shapes"),
        )
    } else {
        array.clone()
    }
}
