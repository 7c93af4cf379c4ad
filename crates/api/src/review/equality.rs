//! When a reviewer's key, or a state table's, equals a value of a sink: whenever SQL's `=` would say so.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray},
    compute::cast,
    datatypes::{DataType, Float64Type},
    error::ArrowError,
};
use baton_columns::{Batch, Column, Evaluator, Iteration, RuleCache};
use baton_plan::{Conversion, EvalError, Expr, ExprKind, PredicateParser, ScopeColumn, has_floats};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

/// A column as a join compares it, with equal bits for equal values. A value that the type cannot hold becomes NULL.
pub fn comparable(column: &ArrayRef, conversions: &[Conversion]) -> Option<ArrayRef> {
    let convert = |value: Expr, conversion: &Conversion| match conversion {
        Conversion::To(name) => Some(Expr { data_type: name.parse().ok()?, kind: ExprKind::TryCast(value.into()) }),
        Conversion::Times(factor) => {
            let factor = Expr::literal(ScalarValue::Decimal128(Some(*factor), 38, 0));
            Some(Expr {
                data_type: factor.data_type.clone(),
                kind: ExprKind::Binary(Operator::Multiply, value.into(), factor.into()),
            })
        }
    };
    let value = conversions.iter().try_fold(Expr::column(0, column.data_type().clone()), convert)?;
    if value.data_type.is_nested() && has_floats(&value.data_type) {
        return None;
    }
    let batch = Batch::new(vec![Column::from_arrow(column)], column.len());
    let stateless = Iteration::new(0, false, Vec::new(), RuleCache::new(Arc::new(NoRules), Vec::new()).into());
    canonical(&Evaluator::new(&[value]).evaluate(&batch, &stateless).ok()?[0].to_arrow().ok()?).ok()
}

#[derive(Debug)]
struct NoRules;

impl PredicateParser for NoRules {
    fn parse(&self, _: &str, _: &Arc<[ScopeColumn]>) -> Result<Expr, EvalError> {
        unreachable!("a cast applies no rule")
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
