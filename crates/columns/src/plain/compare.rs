//! Comparisons as SQL has them: the two zeros are equal, all NaNs are equal, and NaN is greater than any number.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, make_array},
    compute::{self, or_kleene},
    datatypes::{Float32Type, Float64Type},
};
use baton_plan::EvalError;
use datafusion_common::ScalarValue;
use datafusion_expr::{ColumnarValue, Operator};

use crate::{canonical_bits, eval::check_wanted};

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

pub(super) fn comparable_value(value: ColumnarValue) -> Result<ColumnarValue, EvalError> {
    Ok(match value {
        _ if !value.data_type().is_floating() && !value.data_type().is_nested() => value,
        ColumnarValue::Array(array) => ColumnarValue::Array(comparable(&array)),
        ColumnarValue::Scalar(value) => {
            ColumnarValue::Scalar(ScalarValue::try_from_array(&comparable(&value.to_array()?), 0)?)
        }
    })
}

pub(super) fn in_list(array: &ArrayRef, list: &[ScalarValue]) -> Result<ArrayRef, EvalError> {
    let mut found = BooleanArray::from(vec![false; array.len()]);
    for item in list {
        check_wanted()?;
        found = or_kleene(&found, &equal(array, ColumnarValue::Scalar(item.cast_to(array.data_type())?))?)?;
    }
    Ok(Arc::new(found))
}

pub(super) fn null_if(values: &ArrayRef, unwanted: &ArrayRef) -> Result<ArrayRef, EvalError> {
    Ok(compute::nullif(values, &equal(values, ColumnarValue::Array(unwanted.clone()))?)?)
}

fn equal(left: &ArrayRef, right: ColumnarValue) -> Result<BooleanArray, EvalError> {
    let equal = super::binary(Operator::Eq, vec![ColumnarValue::Array(left.clone()), right], left.len())?;
    Ok(equal.into_array(left.len())?.as_boolean().clone())
}
