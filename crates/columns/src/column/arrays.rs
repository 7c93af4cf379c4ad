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
    if let Some(floats) = array.as_primitive_opt::<Float64Type>() {
        Arc::new(floats.unary::<_, Float64Type>(|float| f64::from_bits(canonical_bits(float))))
    } else if let Some(floats) = array.as_primitive_opt::<Float32Type>() {
        Arc::new(floats.unary::<_, Float32Type>(|float| if float.is_nan() { f32::NAN } else { float + 0.0 }))
    } else if array.data_type().is_nested() {
        let data = array.to_data();
        let children = data.child_data().iter().map(|child| comparable(&make_array(child.clone())).to_data()).collect();
        make_array(data.into_builder().child_data(children).build().expect("the children keep their shapes"))
    } else {
        array.clone()
    }
}
