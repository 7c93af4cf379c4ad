//! Comparisons as SQL has them: the two zeros are equal, all NaNs are equal, and NaN is greater than any number.

use std::{cmp::Ordering, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, make_comparator, new_null_array},
    compute::{self, SortOptions, kernels::zip::zip, or_kleene},
    datatypes::DataType,
};
use baton_expr::EvalError;
use datafusion_common::ScalarValue;
use datafusion_expr::{ColumnarValue, Operator};

use super::{check_wanted, conform};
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

/// `<`, `<=`, `>` or `>=` of lists, structs or maps. A NULL inside them is greater than any value, as it is for `ORDER BY`
/// and `max`. To DataFusion's operators it is less.
pub(super) fn in_order(
    left: &ColumnarValue,
    operator: Operator,
    right: &ColumnarValue,
    rows: usize,
) -> Result<BooleanArray, EvalError> {
    // A constant is not repeated for each row, as it may be long.
    let stored = |value: &ColumnarValue| match value {
        ColumnarValue::Scalar(value) => value.to_array().map(|array| (array, 0)),
        ColumnarValue::Array(array) => Ok((array.clone(), 1)),
    };
    let ((left, left_step), (right, right_step)) = (stored(left)?, stored(right)?);
    let order = make_comparator(&left, &right, SortOptions::default().nulls_last())?;
    let holds = match operator {
        Operator::Lt => Ordering::is_lt,
        Operator::LtEq => Ordering::is_le,
        Operator::Gt => Ordering::is_gt,
        _ => Ordering::is_ge,
    };
    let places = (0..rows).map(|row| (row * left_step, row * right_step));
    Ok(places.map(|(a, b)| (left.is_valid(a) && right.is_valid(b)).then(|| holds(order(a, b)))).collect())
}

/// `greatest` of lists, structs or maps, by that order.
pub(super) fn greatest(values: &[ColumnarValue], data_type: &DataType, rows: usize) -> Result<ArrayRef, EvalError> {
    values.iter().try_fold(new_null_array(data_type, rows), |best, next| {
        let next = conform(next.to_array(rows)?, data_type)?;
        let is_greater = in_order(&next.clone().into(), Operator::Gt, &best.clone().into(), rows)?;
        Ok(zip(&or_kleene(&compute::is_null(&best)?, &is_greater)?, &next, &best)?)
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
