//! Recognises a score: a call of `rule_score`, and what is added to it.

use arrow::datatypes::DataType;
use datafusion_expr::Operator as Symbol;

use crate::{Expr, ExprKind, RuleCall, RuleFunction};

/// The largest sum around the first call of `rule_score`.
pub(super) fn first_score(expr: &Expr) -> Option<&Expr> {
    if expr.catches_errors() {
        return None;
    }
    terms(expr).map(|_| expr).or_else(|| expr.children().into_iter().find_map(first_score))
}

pub(super) fn terms(expr: &Expr) -> Option<(&RuleCall, Vec<(Expr, bool)>)> {
    let with = |score, bonus: &Expr, is_subtracted| {
        let (call, mut bonuses) = terms(score).filter(|_| !bonus.depends_on_version())?;
        bonuses.push((bonus.clone(), is_subtracted));
        Some((call, bonuses))
    };
    match &expr.kind {
        _ if !matches!(expr.data_type, DataType::Int64 | DataType::Float64) => None,
        ExprKind::Rules(call) if call.function == RuleFunction::Score && !call.is_newest => {
            call.arguments.iter().flatten().all(|argument| argument.as_column().is_some()).then_some((call, Vec::new()))
        }
        ExprKind::Cast(score) if expr.data_type == DataType::Float64 => terms(score),
        ExprKind::Binary(Symbol::Plus, left, right) => with(left, right, false).or_else(|| with(right, left, false)),
        ExprKind::Binary(Symbol::Minus, left, right) => with(left, right, true),
        _ => None,
    }
}

pub(super) fn applies_rules(expr: &Expr) -> bool {
    expr.any(&|part| matches!(part.kind, ExprKind::Rules(_)))
}
