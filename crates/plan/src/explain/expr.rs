//! An expression as SQL. Casts are left out, since most were never written.

use arrow::datatypes::Schema;
use baton_types::{Style, formatter};
use datafusion_common::ScalarValue;

use super::list;
use crate::{Expr, ExprKind, Graph, RuleFunction};

/// The text of an expression over rows with these columns.
pub(super) fn sql(graph: &Graph, expr: &Expr, columns: &Schema) -> String {
    let plain = |expr: &Expr| sql(graph, expr, columns);
    let operand = |expr: &Expr| if is_compound(expr) { format!("({})", plain(expr)) } else { plain(expr) };
    match &expr.kind {
        ExprKind::Column(column) => columns.field(*column).name().clone(),
        ExprKind::Literal(value) => constant(value),
        ExprKind::Iteration => "$iteration".into(),
        ExprKind::Last => "$last".into(),
        ExprKind::Binary(datafusion_expr::Operator::Divide, left, right) if expr.data_type.is_integer() => {
            format!("{} // {}", operand(left), operand(right))
        }
        ExprKind::Binary(operator, left, right) => format!("{} {operator} {}", operand(left), operand(right)),
        ExprKind::Not(value) => match not_null(expr) {
            Some(value) => format!("{} IS NOT NULL", operand(value)),
            None => format!("NOT {}", operand(value)),
        },
        ExprKind::Negate(value) => format!("-{}", operand(value)),
        ExprKind::IsNull(value) => format!("{} IS NULL", operand(value)),
        ExprKind::Cast(value) | ExprKind::TryCast(value) => plain(value),
        ExprKind::Case(arms, otherwise) if arms.iter().all(|(when, then)| not_null(when) == Some(then)) => {
            format!("coalesce({})", list(arms.iter().map(|(_, then)| then).chain([&**otherwise]).map(plain)))
        }
        ExprKind::Case(arms, otherwise) => {
            let arms: String =
                arms.iter().map(|(when, then)| format!("WHEN {} THEN {} ", plain(when), plain(then))).collect();
            format!("CASE {arms}ELSE {} END", plain(otherwise))
        }
        ExprKind::InList(value, constants) => {
            format!("{} IN ({})", operand(value), list(constants.iter().map(constant)))
        }
        ExprKind::Function(function, arguments) => {
            format!("{}({})", function.name(), list(arguments.iter().map(plain)))
        }
        ExprKind::RangeBucket(value, _) => format!("range_bucket({})", plain(value)),
        ExprKind::Likely(condition, _) => plain(condition),
        ExprKind::Try(value) => format!("try({})", plain(value)),
        ExprKind::ErrorOf(value, _) => format!("error_of({})", plain(value)),
        ExprKind::InRow(values, _) => plain(&values[0]),
        ExprKind::Raise(value, error) => format!("unless_error({}, {})", plain(value), plain(error)),
        ExprKind::Rules(call) => {
            let function = if call.function == RuleFunction::Score { "rule_score" } else { "rules_hit" };
            format!("{function}({})", graph.state[call.state].name)
        }
    }
}

/// The `x` of `x IS NOT NULL`.
fn not_null(expr: &Expr) -> Option<&Expr> {
    let ExprKind::Not(negated) = &expr.kind else { return None };
    if let ExprKind::IsNull(value) = &negated.kind { Some(value) } else { None }
}

fn is_compound(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Cast(value) | ExprKind::TryCast(value) | ExprKind::Likely(value, _) => is_compound(value),
        kind => matches!(kind, ExprKind::Binary(..) | ExprKind::Not(_) | ExprKind::IsNull(_) | ExprKind::InList(..)),
    }
}

fn constant(value: &ScalarValue) -> String {
    match value {
        ScalarValue::Utf8(Some(text)) => format!("'{text}'"),
        // DataFusion shows these with Arrow's formatter, which panics on some timestamps.
        nested if nested.data_type().is_nested() => {
            let text = |array| Some(formatter(&array, Style::Iso).ok()?.value(0).to_string());
            nested.to_array().ok().and_then(text).unwrap_or_else(|| nested.data_type().to_string())
        }
        other => other.to_string(),
    }
}
