//! Since which edition each operation has had its meaning for the types that it is given.

use arrow::{
    datatypes::DataType::{self, *},
    temporal_conversions::NANOSECONDS,
};
use baton_plan::{AggregateCall, Expr, ExprKind, Relation, WindowFunction};
use datafusion_common::ScalarValue;
use datafusion_expr::Operator;

use super::{Changed, EDITION, Edition};
use crate::{
    algebra::expr::constant_of,
    kernels::{INTERVAL, Kernel, SCALINGS},
    query::{is_rounding, item_type},
    types::{has_local_zone, has_places, type_name},
};

/// Those that have not changed since edition 1, which was the first to have any.
const KERNELS: &str = "epoch format_to_read format_to_write interpolate round_to_ to_interval to_text uncut unpacked";
/// The name of a quantile's kernel, with the longest share that was never rounded.
const PLAIN_SHARE: &str = "values_before[Reaching 0.123456]";
/// A product with more places is cut.
const MOST_PLAIN_PLACES: i8 = 24;

pub fn admit_operator(edition: Edition, relation: &Relation) -> Result<(), Changed> {
    match relation {
        Relation::Aggregate(_, it) => it.calls.iter().try_for_each(|call| admit_aggregate(edition, call))?,
        Relation::Window(_, window) => {
            for call in &window.calls {
                match &call.function {
                    WindowFunction::Aggregate(call) => admit_aggregate(edition, call)?,
                    WindowFunction::Shift { value, .. } if matches!(value.kind, ExprKind::Cast(_)) => {
                        edition.admit(1, "a `lag` or a `lead` whose value is converted")?;
                    }
                    _ => {}
                }
            }
        }
        Relation::Values(rows) => {
            rows.iter().flatten().try_for_each(|value| admit_expr(edition, &Expr::literal(value.clone())))?;
        }
        _ => {}
    }
    relation.exprs().into_iter().try_for_each(|expr| admit_expr(edition, expr))
}

fn admit_aggregate(edition: Edition, call: &AggregateCall) -> Result<(), Changed> {
    let name = call.function.name();
    let keeps_type = matches!(name, "count" | "sum" | "min" | "max");
    let picks_days = call.arguments.len() == 2 && has_call(&call.arguments[0], &["days"]);
    edition.admit(if picks_days { 4 } else { 0 }, format_args!("`{name}` of a computed duration"))?;
    let is_rounded = name == "avg" && !call.data_type.is_floating();
    let since = if is_rounded { 3 } else { u32::from(!keeps_type && !is_plain(&call.data_type)) };
    edition.admit(since, format_args!("`{name}` that gives a {}", type_name(&call.data_type)))
}

pub fn admit_expr(edition: Edition, expr: &Expr) -> Result<(), Changed> {
    if let Some(construct) = changed_in_edition_3(expr) {
        edition.admit(3, construct)?;
    }
    if let Some(construct) = changed_in_edition_4(expr) {
        edition.admit(4, construct)?;
    }
    let (mut operands, result) = (expr.children(), &expr.data_type);
    let (since, operation) = match &expr.kind {
        ExprKind::Column(_) | ExprKind::Iteration | ExprKind::Last | ExprKind::Rules(_) => return Ok(()),
        // They change nothing unless a `with_days` takes them.
        _ if is_call(expr, &["days"]) && !expr.any(&|part| changed_in_edition_4(part).is_some()) => return Ok(()),
        ExprKind::Literal(value) => {
            let is_plain =
                value.is_null() || was_integer(value) || !(has_places(result) || matches!(result, Float32 | UInt64));
            return edition.admit((!is_plain).into(), format_args!("a constant that is a {}", type_name(result)));
        }
        ExprKind::Try(_) | ExprKind::Not(_) | ExprKind::Negate(_) | ExprKind::IsNull(_) | ExprKind::Case(..) => {
            (0, String::new())
        }
        ExprKind::InList(value, _) => ((value.data_type == Float32).into(), "IN".into()),
        ExprKind::Binary(operator, left, right) => {
            // A comparison has always gone by a constant's own value.
            if is_comparison(*operator) && left.data_type != Float32 {
                operands.retain(|operand| constant_of(operand).is_none());
            }
            (since_binary(*operator, &left.data_type, &right.data_type, result), format!("`{operator}`"))
        }
        ExprKind::Cast(value) | ExprKind::TryCast(value) => {
            (since_cast(&value.data_type, result), format!("a cast to {}", type_name(result)))
        }
        ExprKind::Function(function, _) if function.name().starts_with("spelt_like[") => (0, String::new()),
        ExprKind::Function(function, arguments) if function.inner().is::<Kernel>() => {
            (since_kernel(function.name(), arguments), "a conversion".into())
        }
        ExprKind::Function(function, arguments) => {
            for operand in &mut operands {
                if let (ExprKind::Cast(date), Timestamp(_, None)) = (&operand.kind, &operand.data_type)
                    && date.data_type == Date32
                {
                    *operand = date;
                }
            }
            let takes_decimals = matches!(function.name(), "abs" | "ceil" | "floor" | "round" | "least" | "greatest");
            let is_listed = |it: &Expr| is_plain(&it.data_type) || takes_decimals && it.data_type.is_decimal();
            ((!arguments.iter().all(is_listed)).into(), format!("`{}`", function.name()))
        }
        _ => (EDITION, "an operation".into()),
    };
    let types = Vec::from_iter(expr.children().into_iter().take(2).map(|it| type_name(&it.data_type)));
    edition.admit(since, format_args!("{operation} of a {}", types.join(" and a ")))?;
    operands.into_iter().try_for_each(|operand| admit_expr(edition, operand))
}

/// A rule's predicate.
pub fn admit_condition(edition: Edition, condition: &Expr) -> Result<(), Changed> {
    edition.admit(if takes_days(condition) { 4 } else { 0 }, "the days of a computed duration")?;
    admit_expr(edition, condition)
}

fn changed_in_edition_4(expr: &Expr) -> Option<&'static str> {
    let is_split = |value: &Expr| has_call(value, &["to_interval", "with_days"]);
    match &expr.kind {
        ExprKind::Binary(Operator::RegexMatch, value, pattern) if has_call(value, &["padded"]) => {
            let regex = constant_of(pattern)?.try_as_str()??;
            (regex.contains('|') && (regex.contains('[') || regex.contains(r"\x{")))
                .then_some("a `char` under a pattern with branches")
        }
        ExprKind::Case(arms, _) if expr.data_type == INTERVAL && is_split(expr) => {
            has_call(&arms.first()?.0, &["least", "greatest", "nullif"]).then_some("a choice among computed durations")
        }
        ExprKind::Function(_, keys) if is_call(expr, &["packed"]) => keys
            .last()
            .is_some_and(|it| it.data_type == INTERVAL && is_split(it))
            .then_some("an aggregate of computed durations"),
        _ if is_list_of_intervals(expr) => is_split(expr).then_some("a list of computed durations"),
        ExprKind::Binary(_, _, interval) if has_local_zone(&expr.data_type) => {
            takes_days(interval).then_some("a duration that is added to a timestamp with a zone")
        }
        _ => None,
    }
}

fn takes_days(expr: &Expr) -> bool {
    expr.any(&|part| is_call(part, &["with_days", "clock_days"]) || is_list_of_intervals(part))
}

fn is_list_of_intervals(value: &Expr) -> bool {
    value.data_type.is_nested() && *item_type(&value.data_type) == INTERVAL
}

/// A kernel goes by its name up to the bracket.
fn is_call(expr: &Expr, names: &[&str]) -> bool {
    matches!(&expr.kind, ExprKind::Function(it, _) if it.name().split('[').next().is_some_and(|it| names.contains(&it)))
}

fn has_call(expr: &Expr, names: &[&str]) -> bool {
    expr.any(&|part| is_call(part, names))
}

fn changed_in_edition_3(expr: &Expr) -> Option<&'static str> {
    let calls = |value: &Expr, is_it: fn(&str) -> bool| {
        value.any(&|part| matches!(&part.kind, ExprKind::Function(it, _) if is_it(it.name()) && !part.data_type.is_floating()))
    };
    let has_operand = |is_it: &dyn Fn(&ExprKind) -> bool| expr.children().iter().any(|it| is_it(&it.kind));
    match (&expr.kind, &expr.data_type) {
        (ExprKind::Binary(Operator::Divide, left, _), _) if has_places(&left.data_type) => {
            Some("a quotient of decimals")
        }
        (ExprKind::Binary(Operator::Divide, ..), Float64) => {
            has_operand(&|it| matches!(it, ExprKind::Cast(it) if it.data_type.is_integer() && calls(it, is_rounding)))
                .then_some("a quotient of a rounded integer")
        }
        (ExprKind::Binary(Operator::Minus, left, _), Duration(_)) if has_local_zone(&left.data_type) => {
            has_operand(&|it| {
                matches!(it, ExprKind::Literal(_)) || matches!(it, ExprKind::Cast(it) if it.data_type == Date32)
            })
            .then_some("the difference of a date and a timestamp with a zone")
        }
        (ExprKind::Binary(_, left, right), Interval(_)) => [left, right]
            .iter()
            .all(|it| calls(it, |name| name == "to_interval"))
            .then_some("the parts of a sum of durations"),
        (ExprKind::Cast(value), to) if matches!(&value.kind, ExprKind::Function(it, _) if it.name() == "nullif") => {
            let is_narrowed = match (&value.data_type, to) {
                (Decimal128(_, more), Decimal128(_, fewer)) => fewer < more,
                (from, to) => matches!((from, to), (Timestamp(..), Date32)),
            };
            is_narrowed.then_some("`nullif` of two types")
        }
        (ExprKind::Function(function, arguments), result) => {
            let constants = Vec::from_iter(arguments.iter().map(constant_of));
            match (function.name(), &constants[..]) {
                ("power", [_, exponent]) => (*exponent != Some(&2.0.into())).then_some("`power`"),
                ("date_bin", [_, _, _]) => {
                    has_local_zone(&arguments[1].data_type).then_some("`date_bin` with an origin and a zone")
                }
                ("split_part", [_, _, Some(ScalarValue::Int64(Some(0..)))]) => None,
                ("split_part", [_, Some(ScalarValue::Utf8(Some(delimiter))), _]) if !can_overlap(delimiter) => None,
                ("split_part", _) => Some("`split_part` that may count from the end"),
                (name, _) if name.starts_with("uncut") && name.contains(", 0)") => {
                    Some("a fraction for a whole decimal")
                }
                (_, [Some(ScalarValue::IntervalMonthDayNano(Some(it))), _]) if it.months == 0 && it.days == 0 => None,
                ("multiply_interval", [Some(_), _]) if matches!(&arguments[1].kind, ExprKind::Cast(it) if it.data_type.is_integer()) => {
                    None
                }
                ("multiply_interval", [Some(_), Some(ScalarValue::Float64(Some(it)))]) if it.fract() == 0.0 => None,
                (name, _) => {
                    (SCALINGS.contains(&name) && matches!(result, Interval(_))).then_some("a multiple of an interval")
                }
            }
        }
        _ => None,
    }
}

fn can_overlap(delimiter: &str) -> bool {
    let bytes = delimiter.as_bytes();
    (1..bytes.len()).any(|at| bytes.starts_with(&bytes[at..]))
}

pub fn is_comparison(operator: Operator) -> bool {
    operator.supports_propagation() && !operator.is_numerical_operators()
}

fn since_kernel(name: &str, arguments: &[Expr]) -> u32 {
    let is_listed = match (name.split('[').next(), arguments) {
        (Some("packed"), [keys @ .., _]) => keys.iter().all(|key| !key.data_type.is_nested()),
        (Some("values_before"), _) => name.len() <= PLAIN_SHARE.len(),
        (Some("multiply_interval"), [span, factor]) => match constant_of(span) {
            Some(ScalarValue::IntervalMonthDayNano(Some(span))) => {
                let is_whole = matches!(&factor.kind, ExprKind::Cast(count) if count.data_type.is_integer());
                span.nanoseconds == 0 || is_whole && span.nanoseconds % NANOSECONDS == 0
            }
            _ => matches!(span.data_type, Duration(_)),
        },
        (Some("divide_interval"), [span, _]) => matches!(span.data_type, Duration(_)),
        _ if KERNELS.split(' ').any(|it| name.starts_with(it)) => true,
        (Some("days" | "inner_rounding" | "inner_text" | "padded" | "with_days"), _) => return 3,
        _ => return EDITION,
    };
    if is_listed { 1 } else { 2 }
}

fn since_binary(operator: Operator, left: &DataType, right: &DataType, result: &DataType) -> u32 {
    match result {
        _ if !operator.is_numerical_operators() => 0,
        Decimal128(_, 1..MOST_PLAIN_PLACES) if operator != Operator::Divide => 0,
        Decimal128(..) | Decimal256(..) | UInt64 => 1,
        _ => [left, right].contains(&&UInt64).into(),
    }
}

fn since_cast(from: &DataType, to: &DataType) -> u32 {
    match (from, to) {
        (Null, _) => 0,
        (UInt64, Decimal128(..)) => 1,
        (Boolean | Utf8, _) if to.is_numeric() || *to == Boolean => 0,
        (Boolean | Date32 | Decimal128(..), Utf8) => 0,
        _ if from.is_integer() && (to.is_numeric() || matches!(to, Boolean | Utf8)) => 0,
        _ if from.is_floating() && (to.is_integer() || *to == Float32) => 0,
        (Decimal128(_, fewer), Decimal128(_, more)) if fewer <= more => 0,
        (Timestamp(..), Date32) => 0,
        _ if to.is_nested()
            && baton_types::partly_cast(from, to, false, |from, to| has_places(from) && !has_places(to)) != *from =>
        {
            2
        }
        _ => 1,
    }
}

/// A `BIGINT` that meets a decimal gets 20 digits before the point.
pub fn was_integer(constant: &ScalarValue) -> bool {
    matches!(*constant, ScalarValue::Decimal128(Some(units), digits, places @ 0..)
        if digits == 20 + places as u8 && units % 10i128.pow(places as u32) == 0)
}

/// Whether functions have always treated it as they do.
fn is_plain(data_type: &DataType) -> bool {
    match data_type {
        List(item) => is_plain(item.data_type()),
        Struct(fields) => fields.iter().all(|field| is_plain(field.data_type())),
        Null | Boolean | Utf8 | Binary | Float64 | Date32 | Timestamp(..) => true,
        other => other.is_integer(),
    }
}
