//! Splits a duration into days and the rest, for `date_part` and for casts.
//!
//! PostgreSQL and DuckDB split the difference of two timestamps at once, and compute with the parts. So twice 20 hours
//! has no day.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind};

use crate::kernels;

/// By column, the days of one that has a computed duration.
pub type Days = [Option<Expr>];

/// A duration as an interval.
pub fn as_interval(duration: Expr, days: &Days) -> Expr {
    if !is_computed(&duration, days) {
        return kernels::durations_as_intervals().apply(vec![duration]);
    }
    if let Some(days) = duration.as_column().and_then(|at| days[at].clone()) {
        return kernels::durations_with_days().apply(vec![duration, days]);
    }
    let mut interval = Expr { data_type: kernels::INTERVAL, ..duration };
    for term in interval.children_mut().into_iter().filter(|it| is_duration(it)) {
        *term = as_interval(term.clone(), days);
    }
    if let ExprKind::Cast(in_another_unit) = interval.kind { *in_another_unit } else { interval }
}

pub fn days_of(duration: &Expr, days: &Days) -> Expr {
    kernels::days_of_intervals().apply(vec![as_interval(duration.clone(), days)])
}

/// Splits durations again, with the `days` of the columns that they are made of. Gives whether there was any such.
pub fn use_days(expr: &mut Expr, days: &Days) -> bool {
    let name = if let ExprKind::Function(function, _) = &expr.kind { function.name() } else { "" };
    if matches!(name, "interval_length" | "epoch") {
        return false;
    }
    let (is_split, is_written) = (name == "to_interval", name == "to_text");
    let has_changed = expr.children_mut().into_iter().fold(false, |any, child| any | use_days(child, days));
    let Some(duration) = expr.children().pop().filter(|it| (is_split || is_written) && is_computed(it, days)) else {
        return has_changed;
    };
    let interval = as_interval(duration.clone(), days);
    *expr = if is_written { kernels::to_text().apply(vec![interval]) } else { interval };
    true
}

/// Whether it is a duration that may come from arithmetic on others.
pub fn is_computed(value: &Expr, days: &Days) -> bool {
    is_duration(value)
        && match &value.kind {
            ExprKind::Column(at) => days.get(*at).is_some_and(Option::is_some),
            ExprKind::Binary(_, left, right) => is_duration(left) && is_duration(right),
            ExprKind::Function(function, _) => kernels::SCALINGS.contains(&function.name()),
            ExprKind::Negate(_) | ExprKind::Cast(_) | ExprKind::Try(_) | ExprKind::Case(..) => {
                value.children().into_iter().any(|term| is_computed(term, days))
            }
            _ => false,
        }
}

fn is_duration(value: &Expr) -> bool {
    matches!(value.data_type, DataType::Duration(_))
}
