//! Splits a duration into days and the rest, for `date_part`, for casts, and to add it to a time with a zone.
//!
//! PostgreSQL and DuckDB split the difference of two timestamps at once, and compute with the parts. So twice 20 hours
//! has no day.

use arrow::datatypes::DataType;
use baton_plan::{Expr, ExprKind, RuleCall, ScopeColumn};
use datafusion_expr::Operator;

use super::expr::{boolean, case, cast, null, test};
use crate::{
    kernels,
    query::item_type,
    types::{has_local_zone, with_leaves},
};

/// These put values into lists, or take them out, whatever the values are.
const MOVES: &str = "make_array array_any_value array_append array_compact array_concat array_element array_pop_back \
    array_pop_front array_prepend array_repeat array_resize array_reverse array_slice flatten";

/// What a duration's days are wanted for.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Purpose {
    /// To show its parts. Unless it is computed, it has as many days as fit.
    #[default]
    Parts,
    /// To add them on a zone's clock. Unless it comes from a [`difference`], it has none, and counts by its length.
    Clock,
}

impl Purpose {
    pub const ALL: [Self; 2] = [Self::Parts, Self::Clock];

    /// The name of the column that has the days of this one in a rule's scope.
    fn name_beside(self, column: &ScopeColumn) -> String {
        format!("{} ({})", column.name, if self == Self::Parts { "its days" } else { "its days on a clock" })
    }

    /// [`Days::columns`] for a predicate.
    pub fn in_scope(self, scope: &[ScopeColumn]) -> Vec<Option<Expr>> {
        let beside = |column: &ScopeColumn| {
            let name = has_durations(&column.data_type).then(|| self.name_beside(column))?;
            let at = scope.iter().rposition(|it| it.name == name && it.table == column.table)?;
            Some(Expr::column(at, scope[at].data_type.clone()))
        };
        scope.iter().map(beside).collect()
    }
}

/// What is known of the days in one operator's input.
#[derive(Clone, Copy, Default)]
pub struct Days<'a> {
    pub purpose: Purpose,
    /// By column, what [`Days::of`] gave for one that has computed durations.
    pub columns: &'a [Option<Expr>],
}

impl Days<'_> {
    /// A duration as an interval, or a list of them as a list of intervals.
    pub fn as_interval(self, duration: &Expr) -> Expr {
        if !self.is_computed(duration) {
            return match self.purpose {
                purpose if duration.data_type.is_nested() => {
                    kernels::intervals_inside(&duration.data_type, purpose == Purpose::Parts)
                        .apply(vec![duration.clone()])
                }
                Purpose::Parts => kernels::durations_as_intervals().apply(vec![duration.clone()]),
                Purpose::Clock => kernels::durations_with_days_if().apply(vec![duration.clone(), boolean(false)]),
            };
        }
        if let Some(days) = self.of_column(duration) {
            let is_count = days.data_type == DataType::Int64;
            return if is_count { kernels::durations_with_days().apply(vec![duration.clone(), days]) } else { days };
        }
        if let Some(interval) = difference(duration) {
            return interval;
        }
        if let values @ [_, ..] = candidates(duration) {
            let arm = |value: &Expr| (test(value.clone(), Operator::Eq, duration.clone()), self.as_interval(value));
            return case(values.iter().map(arm).collect(), null(&kernels::INTERVAL));
        }
        let mut interval =
            Expr { data_type: with_leaves(&duration.data_type, |_| kernels::INTERVAL), ..duration.clone() };
        for term in interval.children_mut().into_iter().filter(|it| has_durations(&it.data_type)) {
            *term = self.as_interval(term);
        }
        match interval.kind {
            ExprKind::Cast(in_another_unit) => cast(*in_another_unit, &interval.data_type),
            _ => interval,
        }
    }

    /// The number of a duration's days. For a list it is all of [`Self::as_interval`].
    pub fn of(self, duration: &Expr) -> Expr {
        days_in(self.as_interval(duration))
    }

    /// Makes the days count wherever `expr` has a use for them. Gives whether there was any such place.
    pub fn apply(self, expr: &mut Expr) -> bool {
        let name = if let ExprKind::Function(function, _) = &expr.kind { function.name() } else { "" };
        let shows_parts = self.purpose == Purpose::Parts;
        if shows_parts && matches!(name, "interval_length" | "epoch") {
            return false;
        }
        let (is_split, is_written) = (name == "to_interval", name == "to_text" || name.starts_with("inner_text["));
        let has_changed = expr.children_mut().into_iter().fold(false, |any, child| any | self.apply(child));
        match &mut expr.kind {
            ExprKind::Function(_, arguments) if shows_parts && is_split && self.is_computed(&arguments[0]) => {
                *expr = self.as_interval(&arguments[0]);
            }
            ExprKind::Function(_, arguments) if shows_parts && is_written && self.is_computed(&arguments[0]) => {
                arguments[0] = self.as_interval(&arguments[0]);
            }
            ExprKind::Binary(operator, left, right) if !shows_parts && has_local_zone(&expr.data_type) => {
                let (time, duration) = if has_durations(&left.data_type) { (right, left) } else { (left, right) };
                if !self.is_computed(duration) {
                    return has_changed;
                }
                let (time, interval) = (cast(Expr::clone(time), &expr.data_type), self.as_interval(duration));
                expr.kind = ExprKind::Binary(*operator, time.into(), interval.into());
            }
            ExprKind::Rules(call) => return has_changed | self.tell_rules(call),
            _ => return has_changed,
        }
        true
    }

    /// Whether it is a duration, or a list of them, whose days do not follow from its length.
    pub fn is_computed(self, value: &Expr) -> bool {
        let has_computed_term = || value.children().into_iter().any(|term| self.is_computed(term));
        let of_arithmetic = || self.purpose == Purpose::Parts || has_computed_term();
        has_durations(&value.data_type)
            && match &value.kind {
                ExprKind::Binary(_, left, right)
                    if has_durations(&left.data_type) && has_durations(&right.data_type) =>
                {
                    of_arithmetic()
                }
                ExprKind::Binary(..) => self.purpose == Purpose::Clock && difference(value).is_some(),
                ExprKind::Function(function, _) if kernels::SCALINGS.contains(&function.name()) => of_arithmetic(),
                ExprKind::Function(function, _) if MOVES.split_whitespace().any(|it| it == function.name()) => {
                    has_computed_term()
                }
                ExprKind::Negate(_) | ExprKind::Cast(_) | ExprKind::Try(_) | ExprKind::Case(..) => has_computed_term(),
                _ => self.of_column(value).is_some() || candidates(value).iter().any(|it| self.is_computed(it)),
            }
    }

    /// The result of `array_agg` and its like is a column that has yet to be unpacked.
    fn of_column(self, value: &Expr) -> Option<Expr> {
        match &value.kind {
            ExprKind::Function(function, packed) if function.name().starts_with("unpacked") => {
                self.of_column(&packed[0])
            }
            _ => self.columns.get(value.as_column()?)?.clone(),
        }
    }

    /// The predicates are not known yet, so the days become columns of their scope. Gives whether there were any.
    fn tell_rules(self, call: &mut RuleCall) -> bool {
        let has_use = self.purpose == Purpose::Parts || call.scope.iter().any(|it| has_local_zone(&it.data_type));
        let mut scope = call.scope.to_vec();
        for (column, value) in call.scope.iter().zip(call.arguments.clone()) {
            let Some(days) = value.filter(|it| has_use && self.is_computed(it)).map(|it| self.of(&it)) else {
                continue;
            };
            scope.push(ScopeColumn::new(
                column.table.clone(),
                self.purpose.name_beside(column),
                days.data_type.clone(),
            ));
            call.arguments.push(Some(days));
        }
        std::mem::replace(&mut call.scope, scope.into()).len() < call.scope.len()
    }
}

/// Whether it is a duration or a list of them.
pub fn has_durations(data_type: &DataType) -> bool {
    matches!(item_type(data_type), DataType::Duration(_))
}

/// Those of an interval. Anything else stays as it is.
pub fn days_in(value: Expr) -> Expr {
    if value.data_type == kernels::INTERVAL { kernels::days_of_intervals().apply(vec![value]) } else { value }
}

/// The values of which a function gives one.
fn candidates(value: &Expr) -> &[Expr] {
    match &value.kind {
        ExprKind::Function(function, values) if matches!(function.name(), "least" | "greatest") => values,
        ExprKind::Function(function, values) if function.name() == "nullif" => &values[..1],
        _ => &[],
    }
}

/// The interval between two times on a clock, if the duration is that.
///
/// If the clocks change between them, PostgreSQL and DuckDB split it differently. It then has no days, so that
/// `start + (end - start)` is always the end, and `end - (end - start)` the start.
fn difference(duration: &Expr) -> Option<Expr> {
    let ExprKind::Binary(Operator::Minus, end, start) = &duration.kind else { return None };
    let has_days = match &start.data_type {
        DataType::Timestamp(_, None) => boolean(true),
        zoned if has_local_zone(zoned) => {
            kernels::is_same_on_clock(zoned.clone()).apply(vec![Expr::clone(end), Expr::clone(start)])
        }
        _ => return None,
    };
    Some(kernels::durations_with_days_if().apply(vec![duration.clone(), has_days]))
}
