//! A `char(n)` is read without its padding, so a constant that is compared with one loses its own, as in PostgreSQL.
//!
//! No other column does: its values would equal each other in a join, and yet be different groups.

use std::sync::Arc;

use baton_plan::{Expr, ExprKind};
use baton_types::{Doubt, Suspicion};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator::{Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, NotEq};

use super::{Doubts, constant};

pub fn is_char(doubt: &Option<Arc<Doubt>>) -> bool {
    doubt.as_ref().is_some_and(|it| it.suspicion == Suspicion::Padded)
}

/// The doubt once a `char(n)` has become a text. That keeps only its collation.
pub fn as_text(doubt: Option<Arc<Doubt>>) -> Option<Arc<Doubt>> {
    if !is_char(&doubt) {
        return doubt;
    }
    let collated = doubt.filter(|it| it.refused.is_some())?;
    Some(Arc::new(Doubt { suspicion: Suspicion::OwnOrder, ..Doubt::clone(&collated) }))
}

pub fn is_padded(constant: &ScalarValue) -> bool {
    constant.try_as_str().flatten().is_some_and(|text| text.ends_with(' '))
}

/// Takes the padding out of the expression, if it compares a `char(n)` with constants.
pub fn unpad(expr: &mut Expr, columns: &Doubts) {
    let (value, constants) = match &mut expr.kind {
        ExprKind::Binary(Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom, left, right) => {
            let (value, other) = if constant(left).is_empty() { (left, right) } else { (right, left) };
            (&mut **value, constant_mut(other))
        }
        ExprKind::InList(value, list) => (&mut **value, &mut list[..]),
        ExprKind::Function(function, arguments) if function.name() == "nullif" => {
            // The value is also the result, so it must be one that needs no trimming.
            let [value @ Expr { kind: ExprKind::Column(_), .. }, other] = &mut arguments[..] else { return };
            (value, constant_mut(other))
        }
        _ => return,
    };
    if constants.is_empty() || !gives_char(value, columns) {
        return;
    }
    for constant in constants {
        if let ScalarValue::Utf8(Some(text)) = constant {
            text.truncate(text.trim_end_matches(' ').len());
        }
    }
    // It may give a constant of its own, as `coalesce(hold, ' ')` does.
    if !matches!(value.kind, ExprKind::Column(_)) {
        value.kind = ExprKind::Function(datafusion_functions::string::rtrim(), vec![value.clone()]);
    }
}

/// Whether it is a `char(n)` column, or a choice among such and constants.
fn gives_char(expr: &Expr, columns: &Doubts) -> bool {
    let choices = match &expr.kind {
        ExprKind::Column(column) => return is_char(&columns[*column]),
        ExprKind::Case(arms, otherwise) => Vec::from_iter(arms.iter().map(|(_, then)| then).chain([&**otherwise])),
        ExprKind::Function(function, arguments) if function.name() == "nullif" => arguments.iter().collect(),
        _ => return false,
    };
    let mut others = choices.into_iter().filter(|it| constant(it).is_empty()).peekable();
    others.peek().is_some() && others.all(|it| gives_char(it, columns))
}

fn constant_mut(expr: &mut Expr) -> &mut [ScalarValue] {
    if let ExprKind::Literal(value) = &mut expr.kind { std::slice::from_mut(value) } else { &mut [] }
}
