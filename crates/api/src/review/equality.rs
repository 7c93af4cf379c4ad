//! When a reviewer's key, or a state table's, equals a value of a sink: whenever SQL's `=` would say so.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray},
    compute::cast,
    datatypes::{DataType, Float64Type},
    error::ArrowError,
};
use baton_columns::{Batch, Column, Evaluator, Iteration};
use baton_plan::{Expr, ExprKind, has_floats};

/// A column as a join compares it, with equal bits for equal values. A value that the type cannot hold becomes NULL.
pub fn comparable(column: &ArrayRef, data_type: &DataType) -> Option<ArrayRef> {
    if data_type.is_nested() && has_floats(data_type) {
        return None;
    }
    if column.data_type() == data_type {
        return canonical(column).ok();
    }
    let value = Expr::column(0, column.data_type().clone());
    let try_cast = Evaluator::new(&[Expr { kind: ExprKind::TryCast(value.into()), data_type: data_type.clone() }]);
    let batch = Batch::new(vec![Column::from_arrow(column)], column.len());
    let converted = try_cast.evaluate(&batch, &Iteration::new(0, false, Vec::new(), RULECACHE)).ok()?;
    canonical(&converted[0].to_arrow().ok()?).ok()
}

/// Floats as doubles, with one zero and one NaN.
pub fn canonical(column: &ArrayRef) -> Result<ArrayRef, ArrowError> {
    if !column.data_type().is_floating() {
        return Ok(column.clone());
    }
    let one_form = |value: f64| if value.is_nan() { f64::NAN } else { value + 0.0 };
    Ok(Arc::new(cast(column, &DataType::Float64)?.as_primitive::<Float64Type>().unary::<_, Float64Type>(one_form)))
}
