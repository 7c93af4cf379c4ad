//! Comparisons as SQL has them: the two zeros are equal, all NaNs are equal, and NaN is greater than any number.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray},
    compute::{self, or_kleene},
};
use baton_expr::EvalError;
use datafusion_common::ScalarValue;
use datafusion_expr::{ColumnarValue, Operator};

use super::check_wanted;
use crate::column::comparable;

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
