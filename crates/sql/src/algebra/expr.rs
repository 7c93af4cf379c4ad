//! Making and inspecting scalar expressions.

use std::{
    collections::HashMap,
    panic::{AssertUnwindSafe, catch_unwind},
};

use arrow::{array::AsArray, datatypes::DataType};
use baton_plan::{AggregateCall, AggregateFunction, Expr, ExprKind, SortKey};
use baton_types::{
    correct_cast_to_zone, first_instants, floats_to_exact, is_count_of_ticks, is_date_to_instant, is_float_to_exact,
    is_text_to_interval, may_overflow_a_float, texts_to_intervals, to_narrow_floats, unlisted_offsets,
};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;
use datafusion_functions::datetime::to_local_time;

use super::{
    all_digits::checked_for,
    fields::{ByName, renamed},
    instants::without_widening,
};
use crate::kernels;

/// What to put in place of some columns.
pub type Substitution = HashMap<usize, Expr>;

pub fn boolean(value: bool) -> Expr {
    Expr::literal(value.into())
}

pub fn integer(value: i64) -> Expr {
    Expr::literal(value.into())
}

pub fn null(data_type: &DataType) -> Expr {
    let untyped = || Box::new(Expr::literal(ScalarValue::Null));
    ScalarValue::try_new_null(data_type)
        .map_or_else(|_| Expr { kind: ExprKind::Cast(untyped()), data_type: data_type.clone() }, Expr::literal)
}

/// Gives a bare `NULL` a type, so that no operator meets a column without one.
pub fn stored(value: Expr) -> Expr {
    if value.data_type.is_null() { null(&DataType::Int64) } else { value }
}

/// A comparison, `AND` or `OR`.
pub fn test(left: Expr, operator: Operator, right: Expr) -> Expr {
    let (left, right) = without_widening(left, right);
    Expr {
        kind: ExprKind::Binary(operator, Box::new(stored(left)), Box::new(stored(right))),
        data_type: DataType::Boolean,
    }
}

pub fn not(value: Expr) -> Expr {
    let value = cast(value, &DataType::Boolean);
    match value.kind {
        ExprKind::Not(inner) => *inner,
        ExprKind::Literal(ScalarValue::Boolean(known)) => {
            Expr::literal(ScalarValue::Boolean(known.map(|known| !known)))
        }
        _ => Expr { kind: ExprKind::Not(Box::new(value)), data_type: DataType::Boolean },
    }
}

pub fn is_null(value: Expr) -> Expr {
    match &value.kind {
        ExprKind::Literal(known) => boolean(known.is_null()),
        _ => Expr { kind: ExprKind::IsNull(Box::new(value)), data_type: DataType::Boolean },
    }
}

pub fn is_true(condition: Expr) -> Expr {
    case(vec![(cast(condition, &DataType::Boolean), boolean(true))], boolean(false))
}

pub fn case(arms: Vec<(Expr, Expr)>, otherwise: Expr) -> Expr {
    if arms.is_empty() || otherwise.data_type.is_null() {
        return otherwise;
    }
    Expr { data_type: otherwise.data_type.clone(), kind: ExprKind::Case(arms, Box::new(otherwise)) }
}

/// `value` where `condition` is true, and NULL elsewhere.
pub fn only_if(condition: Expr, value: Expr) -> Expr {
    let otherwise = null(&value.data_type);
    case(vec![(condition, value)], otherwise)
}

/// `value`, or NULL in place of an error.
pub fn attempt(value: Expr) -> Expr {
    Expr { data_type: value.data_type.clone(), kind: ExprKind::Try(Box::new(value)) }
}

/// A value that is computed for every row, but is needed only where all `guards` are true. Leaving it out elsewhere
/// spares the run a second plan. A guard that is an error rules nothing out, and must not spoil the value.
pub fn behind_guards(guards: &[Expr], value: Expr) -> Expr {
    if guards.is_empty() || !value.can_fail() {
        return value;
    }
    let may_hold = |guard: &Expr| test(attempt(is_true(guard.clone())), Operator::IsDistinctFrom, boolean(false));
    only_if(all(guards.iter().map(may_hold).collect()), value)
}

pub fn coalesce(value: Expr, fallback: Expr) -> Expr {
    case(vec![(not(is_null(value.clone())), value)], fallback)
}

/// A cast, done at once on a constant. One that would fail is left to fail when a row reaches it.
pub fn cast(value: Expr, data_type: &DataType) -> Expr {
    cast_pairing(value, data_type, ByName::IfAllMatch)
}

/// The same, with a choice of how the fields of structs are paired.
pub fn cast_pairing(value: Expr, data_type: &DataType, by_name: ByName) -> Expr {
    cutting_cast(checked_for(renamed(value, data_type, by_name), data_type), data_type)
}

/// The same, but a text loses the digits that a time's unit lacks. That is for a query that names the unit.
pub fn cutting_cast(value: Expr, data_type: &DataType) -> Expr {
    let is_measured =
        |from: &DataType, to: &DataType| matches!((from, to), (DataType::Interval(_), DataType::Duration(_)));
    let value =
        convert_leaves(ready_for_cast(value, data_type), data_type, is_measured, kernels::intervals_as_durations);
    if value.data_type == *data_type {
        return value;
    }
    if value.data_type.is_null() || data_type.is_null() {
        return null(data_type);
    }
    // Arrow panics on a timestamp whose local time is beyond its calendar. And it would take
    // any number for a time of day.
    if let ExprKind::Literal(known) = &value.kind
        && !(is_whole_number(known) && is_of_times(data_type))
        && let Ok(Ok(converted)) = catch_unwind(AssertUnwindSafe(|| cast_constant(known, data_type)))
        && (matches!(data_type, DataType::Timestamp(_, Some(_))) || !is_past_its_zones_list(known))
    {
        return Expr::literal(converted);
    }
    Expr { kind: ExprKind::Cast(Box::new(value)), data_type: data_type.clone() }
}

/// Whether it is an integer, or the text of one.
pub fn is_whole_number(known: &ScalarValue) -> bool {
    known.data_type().is_integer() || known.try_as_str().flatten().is_some_and(is_count_of_ticks)
}

/// Whether it is a time of day, or a list of them.
fn is_of_times(data_type: &DataType) -> bool {
    match data_type {
        DataType::List(item) => is_of_times(item.data_type()),
        other => matches!(other, DataType::Time32(_) | DataType::Time64(_)),
    }
}

/// Whether Arrow would read its clock with a wrong offset.
fn is_past_its_zones_list(known: &ScalarValue) -> bool {
    known.to_array().is_ok_and(|array| matches!(unlisted_offsets(&array), Ok(Some(_))))
}

fn cast_constant(known: &ScalarValue, to: &DataType) -> datafusion_common::Result<ScalarValue> {
    if is_text_to_interval(&known.data_type(), to, false) {
        return cast_constant(
            &ScalarValue::try_from_array(&texts_to_intervals(&known.to_array()?, to, false)?, 0)?,
            to,
        );
    }
    if may_overflow_a_float(&known.data_type(), to, false) {
        return cast_constant(&ScalarValue::try_from_array(&to_narrow_floats(&known.to_array()?, to, false)?, 0)?, to);
    }
    if let (ScalarValue::Utf8(Some(text)), DataType::Timestamp(..) | DataType::Date32) = (known, to) {
        let iso = baton_types::iso_texts(&known.to_array()?, matches!(to, DataType::Timestamp(_, Some(_))));
        let iso = iso.as_string::<i32>().value(0);
        let fixed = baton_types::with_fixed_offset(iso, std::iter::empty()).unwrap_or(iso.into());
        if fixed != *text {
            return cast_constant(&fixed.into(), to);
        }
    }
    if is_date_to_instant(&known.data_type(), to) {
        return ScalarValue::try_from_array(&first_instants(&known.to_array()?, to, false)?, 0);
    }
    if !is_float_to_exact(&known.data_type(), to, false) {
        let made = known.cast_to(to)?;
        if !matches!(to, DataType::Timestamp(_, Some(_))) {
            return Ok(made);
        }
        return ScalarValue::try_from_array(&correct_cast_to_zone(&known.to_array()?, made.to_array()?)?, 0);
    }
    ScalarValue::try_from_array(&floats_to_exact(&known.to_array()?, to, false)?, 0)?.cast_to(to)
}

/// Does the part of a cast that Arrow would do otherwise than SQL does.
///
/// A timestamp that loses its zone keeps the time on its clock, as one that gains a zone does. Arrow would give the time
/// in UTC. DataFusion adds such a cast wherever a timestamp meets a date, which would then begin at midnight in UTC.
pub fn ready_for_cast(value: Expr, to: &DataType) -> Expr {
    match (&value.data_type, to) {
        (DataType::Timestamp(unit, Some(zone)), DataType::Timestamp(_, None)) if &**zone != "UTC" => {
            let data_type = DataType::Timestamp(*unit, None);
            Expr { kind: ExprKind::Function(to_local_time(), vec![value]), data_type }
        }
        (DataType::Duration(_), DataType::Interval(_)) => kernels::durations_as_intervals().apply(vec![value]),
        (from, DataType::Utf8) if kernels::has_own_text(from) => kernels::to_text().apply(vec![value]),
        _ => {
            let value = convert_leaves(
                value,
                to,
                |from, to| kernels::has_own_text(from) && to.is_string(),
                kernels::to_text_inside,
            );
            convert_leaves(
                value,
                to,
                |from, to| matches!((from, to), (DataType::Duration(_), DataType::Interval(_))),
                kernels::intervals_inside,
            )
        }
    }
}

/// Has a `kernel` do the part of a cast that is about the leaves which it `picks`.
fn convert_leaves(
    value: Expr,
    to: &DataType,
    picks: fn(&DataType, &DataType) -> bool,
    kernel: fn(&DataType) -> kernels::Kernel,
) -> Expr {
    match baton_types::partly_cast(&value.data_type, to, false, picks) {
        wanted if wanted != value.data_type => kernel(&wanted).apply(vec![value]),
        _ => value,
    }
}

/// Joins `terms` with `AND` or `OR`, in order, as a shallow tree.
pub fn chain(operator: Operator, mut terms: Vec<Expr>) -> Expr {
    if terms.len() <= 1 {
        return terms.pop().unwrap_or_else(|| boolean(operator == Operator::And));
    }
    let right = terms.split_off(terms.len().div_ceil(2));
    test(chain(operator, terms), operator, chain(operator, right))
}

pub fn all(conjuncts: Vec<Expr>) -> Expr {
    chain(Operator::And, conjuncts)
}

/// The terms of a tree of `AND`s, in order, without those that are always true.
pub fn conjuncts(condition: Expr) -> Vec<Expr> {
    match condition.kind {
        ExprKind::Binary(Operator::And, left, right) => [*left, *right].into_iter().flat_map(conjuncts).collect(),
        ExprKind::Literal(ScalarValue::Boolean(Some(true))) => vec![],
        _ => vec![condition],
    }
}

/// The order that decides ties.
pub fn ascending(value: Expr) -> SortKey {
    SortKey { value, descending: false, nulls_first: false }
}

/// `count`, or an aggregate that gives one of its arguments.
pub fn aggregate(function: AggregateFunction, argument: Option<Expr>) -> AggregateCall {
    let data_type = match &argument {
        Some(argument) if function != AggregateFunction::COUNT => argument.data_type.clone(),
        _ => DataType::Int64,
    };
    AggregateCall { function, arguments: argument.into_iter().collect(), distinct: false, data_type }
}

fn walk(expr: &Expr, visit: &mut dyn FnMut(&Expr)) {
    visit(expr);
    expr.children().into_iter().for_each(|child| walk(child, visit));
}

fn contains(expr: &Expr, is_wanted: fn(&Expr) -> bool) -> bool {
    is_wanted(expr) || expr.children().into_iter().any(|child| contains(child, is_wanted))
}

pub fn size(expr: &Expr) -> usize {
    let mut size = 0;
    walk(expr, &mut |_| size += 1);
    size
}

pub fn columns_of(expr: &Expr) -> Vec<usize> {
    let mut ids = vec![];
    walk(expr, &mut |part| {
        if let ExprKind::Column(id) = part.kind {
            ids.push(id);
        }
    });
    ids
}

pub fn substitute(expr: &mut Expr, values: &Substitution) {
    match expr.kind {
        ExprKind::Column(id) if values.contains_key(&id) => *expr = values[&id].clone(),
        _ => expr.children_mut().into_iter().for_each(|child| substitute(child, values)),
    }
}

pub fn substituted(expr: &Expr, values: &Substitution) -> Expr {
    let mut expr = expr.clone();
    substitute(&mut expr, values);
    expr
}

/// Whether it is an equality that could be the key of some join.
pub fn equates_columns(conjunct: &Expr) -> bool {
    matches!(&conjunct.kind, ExprKind::Binary(Operator::Eq | Operator::IsNotDistinctFrom, a, b)
        if !columns_of(a).is_empty() && !columns_of(b).is_empty())
}

/// Whether it may give another value for the same row in another iteration.
pub fn varies(expr: &Expr) -> bool {
    contains(expr, |part| matches!(part.kind, ExprKind::Iteration | ExprKind::Last | ExprKind::Rules(_)))
}

pub fn constant_of(expr: &Expr) -> Option<&ScalarValue> {
    match &expr.kind {
        ExprKind::Literal(value) => Some(value),
        _ => None,
    }
}
