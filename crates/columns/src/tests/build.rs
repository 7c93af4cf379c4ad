//! Short ways to write expressions and columns, and to read results.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use arrow::{
    array::{Array, ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray},
    datatypes::DataType,
    util::display::{ArrayFormatter, FormatOptions},
};
use baton_expr::{EvalError, Expr, ExprKind, PredicateParser, ScopeColumn};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use crate::{Batch, Column, Evaluator, Iteration, Kernels, RuleCache};

pub fn typed(kind: ExprKind, data_type: &DataType) -> Expr {
    Expr { kind, data_type: data_type.clone() }
}

pub fn lit(value: impl Into<ScalarValue>) -> Expr {
    Expr::literal(value.into())
}

pub fn binary(left: Expr, operator: Operator, right: Expr) -> Expr {
    use Operator::*;
    let keeps_type = matches!(operator, Plus | Minus | Multiply | Divide | Modulo | BitwiseAnd | StringConcat);
    let data_type = if keeps_type { left.data_type.clone() } else { DataType::Boolean };
    Expr { kind: ExprKind::Binary(operator, left.into(), right.into()), data_type }
}

pub fn cast(value: Expr, data_type: &DataType) -> Expr {
    typed(ExprKind::Cast(value.into()), data_type)
}

pub fn case(arms: Vec<(Expr, Expr)>, otherwise: Expr) -> Expr {
    Expr { data_type: otherwise.data_type.clone(), kind: ExprKind::Case(arms, otherwise.into()) }
}

pub fn call(name: &str, arguments: Vec<Expr>, data_type: &DataType) -> Expr {
    let all =
        [datafusion_functions::all_default_functions(), datafusion_functions_nested::all_default_nested_functions()];
    let function = all.into_iter().flatten().find(|function| function.name() == name);
    typed(ExprKind::Function(function.unwrap(), arguments), data_type)
}

pub fn column(array: impl Array + 'static) -> Column {
    Column::from_arrow(&(Arc::new(array) as ArrayRef))
}

pub fn ints(values: &[i64]) -> Column {
    column(Int64Array::from(values.to_vec()))
}

pub fn floats(values: &[f64]) -> Column {
    column(Float64Array::from(values.to_vec()))
}

pub fn texts(values: &[&str]) -> Column {
    column(StringArray::from(values.to_vec()))
}

/// Each row as text, in which the two zeros differ.
pub fn show(column: &Column) -> Vec<String> {
    show_array(&column.to_arrow().unwrap())
}

pub fn show_array(array: &ArrayRef) -> Vec<String> {
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::new().with_null("NULL")).unwrap();
    (0..array.len()).map(|row| formatter.value(row).to_string()).collect()
}

/// Takes a predicate's text as a position in its list.
#[derive(Debug)]
pub struct Numbered(pub Vec<Expr>);

impl PredicateParser for Numbered {
    fn parse(&self, text: &str, _: &Arc<[ScopeColumn]>) -> Result<Expr, EvalError> {
        text.parse().map(|at: usize| self.0[at].clone()).map_err(|_| EvalError::Invalid(format!("cannot read {text}")))
    }
}

/// Each is of another version.
pub fn iteration(state: Vec<RecordBatch>, predicates: Vec<Expr>) -> Iteration {
    static VERSION: AtomicU64 = AtomicU64::new(1);
    Iteration::new(
        VERSION.fetch_add(1, Ordering::Relaxed),
        false,
        state,
        RuleCache::new(Arc::new(Numbered(predicates)), vec!["rules".into()]).into(),
    )
}

pub fn evaluate(expression: &Expr, batch: &Batch, at: &Iteration, kernels: Kernels) -> Result<Column, EvalError> {
    let value = Evaluator::with_kernels(std::slice::from_ref(expression), kernels).evaluate(batch, at)?.remove(0);
    assert_eq!((value.data_type(), value.rows()), (&expression.data_type, batch.rows()));
    if let Some(ints) = value.ints() {
        assert!((0..ints.len()).all(|row| (ints.min()..=ints.max()).contains(&ints.get(row))), "{expression:?}");
    }
    Ok(value)
}
