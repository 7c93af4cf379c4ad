//! When a reviewer's key, or a state table's, equals a value of a sink: whenever SQL's `=` would say so.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray},
    compute::cast,
    datatypes::{DataType, Float64Type, TimeUnit},
    error::ArrowError,
};
use baton_types::{correct_cast_to_zone, first_instants, floats_to_decimals, is_date_to_instant, is_float_to_decimal};
use datafusion_expr::type_coercion::binary::comparison_coercion;

/// Both columns in the type in which a join compares them, with equal bits for equal values. A value that this type
/// cannot hold becomes NULL. Gives `None` if they cannot be compared.
pub fn comparable(left: &ArrayRef, right: &ArrayRef) -> Option<[ArrayRef; 2]> {
    let common = common_type(left.data_type(), right.data_type())?;
    let convert = |column: &ArrayRef| {
        let converted = canonical(&try_cast(column, &common).ok()?).ok()?;
        // Texts that do not spell values of the other type were hardly joined with it.
        (!column.data_type().is_string() || converted.null_count() == column.null_count()).then_some(converted)
    };
    Some([convert(left)?, convert(right)?])
}

/// As a query casts. Arrow alone would make up digits for a float, and knows no summer time after 2099.
fn try_cast(column: &ArrayRef, to: &DataType) -> Result<ArrayRef, ArrowError> {
    match column.data_type() {
        from if is_date_to_instant(from, to) => first_instants(column, to, true),
        from if is_float_to_decimal(from, to, true) => cast(&floats_to_decimals(column, to, true)?, to),
        _ => correct_cast_to_zone(column, cast(column, to)?),
    }
}

/// Floats as doubles, with one zero and one NaN.
pub fn canonical(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if !column.data_type().is_floating() {
        return Ok(column.clone());
    }
    let one_form = |value: f64| if value.is_nan() { f64::NAN } else { value + 0.0 };
    Ok(Arc::new(cast(column, &DataType::Float64)?.as_primitive::<Float64Type>().unary::<_, Float64Type>(one_form)))
}

fn common_type(left: &DataType, right: &DataType) -> Option<DataType> {
    let moment = |data_type: &DataType| match data_type {
        DataType::Timestamp(unit, zone) => Some((*unit, zone.clone())),
        DataType::Date32 | DataType::Date64 => Some((TimeUnit::Second, None)),
        _ => None,
    };
    match (moment(left), moment(right)) {
        _ if left == right => Some(left.clone()),
        (Some(left), Some(right)) => Some(DataType::Timestamp(left.0.max(right.0), left.1.or(right.1))),
        _ => comparison_coercion(left, right),
    }
}
