//! Since which edition a constant has had its type in the places that are further from what it meets.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{self, Expr, SelectItem, SetExpr, Value};

use super::{Changed, Edition, facts::Facts, syntax::has_name};
use crate::{
    query::{bare, folded_path, is_padded},
    types::QUOTIENT_PLACES,
};

/// `is_compared` if it is a side of a comparison.
pub fn admit_expr(edition: Edition, facts: Facts, expr: &Expr, is_compared: bool) -> Result<(), Changed> {
    use Expr::*;
    let is_call_of = |names: &[&str]| matches!(expr, Function(call) if names.contains(&&*folded_path(&call.name)));
    let construct = match expr {
        Cast { data_type, .. } | TypedString(ast::TypedString { data_type, .. })
            if facts.has_local_zone && !is_compared && is_instant(data_type) && may_be_constant(expr, facts) =>
        {
            "a TIMESTAMPTZ constant beside another zone"
        }
        Cast { data_type, .. } | TypedString(ast::TypedString { data_type, .. })
            if may_be_widened(data_type, facts) =>
        {
            "a FLOAT beside a decimal of 18 places"
        }
        _ if facts.has_nullif_of_float && is_call_of(&["nullif"]) && has_fraction(expr, facts) => "`nullif` of a FLOAT",
        UnaryOp { op: ast::UnaryOperator::Minus, expr: value }
            if facts.has_float_constant
                && may_be_constant(value, facts)
                && value.to_string().parse::<f64>().is_err() =>
        {
            "a negated constant beside a FLOAT"
        }
        InSubquery { expr: row, .. }
            if matches!(bare(row), Tuple(_))
                && (facts.floats_decimal || facts.retypes_constants && has_fraction(row, facts)) =>
        {
            "a row of floats or decimals that is compared with a subquery"
        }
        _ if is_compared
            && facts.floats_decimal
            && (matches!(expr, Dictionary(_) | Struct { .. }) || is_call_of(&["named_struct"])) =>
        {
            "a comparison of structs with floats and decimals"
        }
        _ if !facts.has_retyped_constant => return Ok(()),
        Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), .. })
            if !is_compared && is_padded(digits) && may_add_places(digits, facts) =>
        {
            "a fraction that ends in a zero beside decimals"
        }
        Cast { expr: value, data_type, .. } if is_decimal(data_type) && is_computed_fraction(value, facts) => {
            "a computed constant that is cast to a decimal"
        }
        Subquery(query) | InSubquery { subquery: query, .. }
            if items(&query.body)
                .iter()
                .any(|it| has_fraction(it, facts) && (facts.computes_with_constants || may_be_constant(it, facts))) =>
        {
            "a subquery that selects a fraction beside decimals"
        }
        _ if (matches!(expr, Array(_) | Dictionary(_) | Struct { .. })
            || is_call_of(&["make_array", "make_list", "named_struct"]))
            && has_fraction(expr, facts) =>
        {
            "a list or a struct with a fraction beside decimals"
        }
        _ => return Ok(()),
    };
    edition.admit(3, construct)
}

pub fn admit_query(edition: Edition, facts: Facts, body: &SetExpr) -> Result<(), Changed> {
    let has_one = match body {
        _ if !facts.has_retyped_constant => false,
        SetExpr::SetOperation { .. } => items(body).into_iter().any(|it| has_fraction(it, facts)),
        SetExpr::Values(_) => items(body).into_iter().any(|it| is_computed_fraction(it, facts)),
        _ => false,
    };
    edition.admit(if has_one { 3 } else { 0 }, "a fraction in a set operation or a VALUES beside decimals")
}

fn items(body: &SetExpr) -> Vec<&Expr> {
    use SelectItem::{ExprWithAlias, QualifiedWildcard, UnnamedExpr, Wildcard};
    match body {
        SetExpr::Select(select) => Vec::from_iter(select.projection.iter().flat_map(|item| match item {
            UnnamedExpr(expr) | ExprWithAlias { expr, .. } => vec![expr],
            Wildcard(options) | QualifiedWildcard(_, options) => {
                options.opt_replace.iter().flat_map(|it| &it.items).map(|it| &it.expr).collect()
            }
            _ => vec![],
        })),
        SetExpr::Query(query) => items(&query.body),
        SetExpr::SetOperation { left, right, .. } => [items(left), items(right)].concat(),
        SetExpr::Values(values) => values.rows.iter().flat_map(|row| &row.content).collect(),
        _ => vec![],
    }
}

/// Whether its type may come from a constant such as `0.5`. A parameter or a function of the workflow's may give one.
fn has_fraction(expr: &Expr, facts: Facts) -> bool {
    let look = |part: &Expr| match part {
        Expr::Value(it) if matches!(&it.value, Value::Number(digits, _) if digits.contains(['.', 'e', 'E'])) => {
            ControlFlow::Break(())
        }
        Expr::Value(it) if matches!(it.value, Value::Placeholder(_)) => ControlFlow::Break(()),
        Expr::Identifier(_) if facts.is_in_function => ControlFlow::Break(()),
        Expr::Function(call) if !super::syntax::is_listed(&folded_path(&call.name)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    !matches!(bare(expr), Expr::Cast { .. }) && ast::visit_expressions(expr, look).is_break()
}

fn is_computed_fraction(expr: &Expr, facts: Facts) -> bool {
    !matches!(bare(expr), Expr::Value(_)) && may_be_constant(expr, facts) && has_fraction(expr, facts)
}

/// Whether it may name no column of its own query.
fn may_be_constant(expr: &Expr, facts: Facts) -> bool {
    let look =
        |part: &Expr| if let Expr::Subquery(_) = part { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    facts.is_in_function || !has_name(expr, |_| true) || ast::visit_expressions(expr, look).is_break()
}

/// Whether a constant of this type may have become a `DOUBLE`, as a `FLOAT` and a decimal of many places do when they meet.
fn may_be_widened(data_type: &ast::DataType, facts: Facts) -> bool {
    use ast::{DataType::*, ExactNumberInfo::PrecisionAndScale};
    match data_type {
        Decimal(PrecisionAndScale(_, places)) | Numeric(PrecisionAndScale(_, places)) => {
            facts.widens_float && *places >= QUOTIENT_PLACES.into()
        }
        other => facts.widens_quotient && matches!(other, Real | Float(_) | Float4),
    }
}

fn may_add_places(digits: &str, facts: Facts) -> bool {
    let places = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    facts.multiplies_decimals || facts.fewest_places.is_none_or(|fewest| i64::from(fewest) < places as i64)
}

fn is_decimal(data_type: &ast::DataType) -> bool {
    matches!(data_type, ast::DataType::Decimal(_) | ast::DataType::Numeric(_))
}

fn is_instant(data_type: &ast::DataType) -> bool {
    matches!(data_type, ast::DataType::Timestamp(_, ast::TimezoneInfo::Tz | ast::TimezoneInfo::WithTimeZone))
}
