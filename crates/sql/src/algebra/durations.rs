//! Splits a duration into days and the rest, for `date_part` and for casts.
//!
//! PostgreSQL and DuckDB split the difference of two timestamps at once, and compute with the parts. So twice 20 hours
//! has no day.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind};

use crate::kernels;

/// A duration as an interval.
pub fn as_interval(duration: Expr) -> Expr {
    if !is_computed(&duration) {
        return kernels::durations_as_intervals().apply(vec![duration]);
    }
    let mut interval = Expr { data_type: kernels::INTERVAL, ..duration };
    for term in interval.children_mut().into_iter().filter(|it| is_duration(it)) {
        *term = as_interval(term.clone());
    }
    if let ExprKind::Cast(in_another_unit) = interval.kind { *in_another_unit } else { interval }
}

/// Whether it is a duration that may come from arithmetic on others.
pub fn is_computed(value: &Expr) -> bool {
    is_duration(value)
        && match &value.kind {
            ExprKind::Binary(_, left, right) => is_duration(left) && is_duration(right),
            ExprKind::Function(function, _) => kernels::SCALINGS.contains(&function.name()),
            ExprKind::Negate(_) | ExprKind::Cast(_) | ExprKind::Case(..) => {
                value.children().into_iter().any(is_computed)
            }
            _ => false,
        }
}

fn is_duration(value: &Expr) -> bool {
    matches!(value.data_type, DataType::Duration(_))
}
