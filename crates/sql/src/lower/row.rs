//! Comparisons of rows, such as `(a, b) = (c, d)`.
//!
//! DataFusion makes a struct of each row, and in a struct NULL equals NULL. SQL compares rows field by field, so a NULL
//! makes the result unknown unless another field decides it.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind};
use datafusion_expr::Operator::{self, *};

use super::{Result, interval::comparable, operation::repeatable};
use crate::algebra::{
    expr::{all, cast, chain, test},
    fields::{ByName, with_names_of},
};

/// One of `=`, `<>`, `<`, `<=`, `>` and `>=`, of two rows or of any other values.
pub(super) fn compare(left: Expr, operator: Operator, right: Expr) -> Result<Expr> {
    let Some((left, right)) = fields(&left).zip(fields(&right)) else {
        return Ok(of_values(left, operator, right));
    };
    let mut pairs = left.into_iter().zip(right);
    if let Eq | NotEq = operator {
        let tests = pairs.map(|(left, right)| of_values(left, operator, right)).collect();
        return Ok(chain(if operator == Eq { And } else { Or }, tests));
    }
    let strictly = if matches!(operator, Lt | LtEq) { Lt } else { Gt };
    let (left, right) = pairs.next_back().expect("a row has a field");
    pairs.try_rfold(of_values(left, operator, right), |later, (left, right)| {
        let is_tied = of_values(left.clone(), Eq, right.clone());
        repeatable(test(of_values(left, strictly, right), Or, all(vec![is_tied, later])), 1)
    })
}

/// A row that is a field of another compares as a struct.
fn of_values(left: Expr, operator: Operator, right: Expr) -> Expr {
    test(comparable(left), operator, comparable(right))
}

/// The fields of a row that is written out, in the types that coercion has given them.
fn fields(row: &Expr) -> Option<Vec<Expr>> {
    let DataType::Struct(types) = &row.data_type else { return None };
    let values = match &row.kind {
        ExprKind::Function(function, values) if function.name() == "struct" => values.clone(),
        ExprKind::Cast(row) => fields(row)?,
        // It has only got other names.
        ExprKind::TryCast(own)
            if with_names_of(&own.data_type, &row.data_type, ByName::IfAllMatch) == row.data_type =>
        {
            fields(own)?
        }
        _ => return None,
    };
    let is_whole = !values.is_empty() && values.len() == types.len();
    is_whole.then(|| values.into_iter().zip(types).map(|(value, field)| cast(value, field.data_type())).collect())
}
