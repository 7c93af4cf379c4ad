//! PostgreSQL's `char(n)`, whose trailing spaces count only for patterns.
//!
//! It is held without them. So a text loses its own wherever PostgreSQL would make a `char` of it, and then comparisons,
//! joins and groups all agree. A pattern is shown the value with its padding.

use std::sync::Arc;

use baton_models::Labels;
use baton_types::Subtype;
use datafusion_common::{
    DFSchema, Result,
    tree_node::{Transformed, TreeNode},
};
use datafusion_expr::{
    BinaryExpr, Case, Cast, Expr, ExprSchemable, Like, LogicalPlan, Operator, TryCast, binary_expr,
    expr::{InList, InSubquery, ScalarFunction, SetComparison},
    lit,
};
use datafusion_functions::string::rtrim;

use super::{
    UNTYPED,
    items::change_item,
    operand::item_type,
    patterns::{is_open_like, is_open_regex, is_open_similar},
    subtypes::{Context, common, kept_argument},
};
use crate::{
    kernels,
    query::{
        predict::features_of,
        time_units::is_comparison,
        written_types::{CHAR, VARCHAR},
    },
    sql_error::refusal,
};

/// These give one of their arguments, or a list of them.
const CHOICES: [&str; 5] = ["coalesce", "nvl", "least", "greatest", "make_array"];
/// These give a list with items of all their arguments.
const MERGES: &str = "append concat prepend replace replace_all replace_n resize union";
/// These give items of their first argument, or look for some in it.
const PICKS: &str = "any_value compact distinct except has_all has_any intersect max min pop_back pop_front positions \
    remove remove_all remove_n repeat reverse slice sort";

pub fn in_expression(expr: Expr, context: &Context) -> Result<Expr> {
    let down = |mut part| show_padding(&mut part, context).map(|()| Transformed::yes(part));
    let up = |mut part| convert_operands(&mut part, context).map(|()| Transformed::yes(part));
    Ok(expr.transform_down_up(down, up)?.data)
}

/// Makes a `char` of one column of a query.
pub fn trim_column(query: &mut Arc<LogicalPlan>, column: usize) -> Result<()> {
    let mut change = |mut item, schema: &Arc<DFSchema>| {
        trim(&mut item, schema);
        Ok(Some(item))
    };
    *query = change_item(LogicalPlan::clone(query), column, &mut change)?.data.into();
    Ok(())
}

pub fn subtype_of(expr: &Expr, context: &Context) -> Subtype {
    let of = |value| subtype_of(value, context);
    let of_choice = |values: Vec<_>| common(values.into_iter().filter(|it: &&Expr| !is_null(it)).map(of));
    // PostgreSQL has no functions and operators for `varchar`, and takes those for `text`.
    let only_char = |subtype: Subtype| if subtype.is_char() { subtype } else { Subtype::Plain };
    let of_operand = |value| only_char(of(value));
    match expr {
        _ if is_null(expr) || text_of(expr).is_some() => Subtype::Untyped,
        Expr::Case(it) => {
            of_choice(it.else_expr.iter().chain(it.when_then_expr.iter().map(|arm| &arm.1)).map(|it| &**it).collect())
        }
        Expr::Cast(Cast { expr: value, field }) | Expr::TryCast(TryCast { expr: value, field }) => {
            match &**field.name() {
                CHAR => Some(of(value)).filter(|it| it.is_char()).unwrap_or(Subtype::Varchar),
                VARCHAR => Subtype::Varchar,
                _ => Subtype::Plain,
            }
        }
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            (UNTYPED | "array_element", [value, ..]) => of(value),
            ("nullif", [value, other]) if becomes_char(of(value), of(other)) => Subtype::Char(None),
            ("nullif", [value, _]) => of_operand(value),
            (kernels::AS_CHAR, [value]) => Some(of(value)).filter(|it| it.is_char()).unwrap_or(Subtype::Char(None)),
            (name, values) if CHOICES.contains(&name) => of_choice(values.iter().collect()),
            (name, values) if is_among(MERGES, name) => only_char(of_choice(values.iter().collect())),
            (name, [list, ..]) if is_among(PICKS, name) => of_operand(list),
            _ => Subtype::Plain,
        },
        Expr::WindowFunction(call)
            if let ("lag" | "lead", [value, _, default]) = (call.fun.name(), &call.params.args[..]) =>
        {
            of_choice(vec![value, default])
        }
        _ => match kept_argument(expr) {
            Some(("min" | "max", value)) => of_operand(value),
            Some((_, value)) => of(value),
            None => context.of_leaf(expr),
        },
    }
}

/// Trims the operands of one part that become a `char`.
fn convert_operands(part: &mut Expr, context: &Context) -> Result<()> {
    if subtype_of(part, context).is_char() {
        let others = choices(part).into_iter().filter(|value| !subtype_of(value, context).is_char());
        others.for_each(|value| trim(value, context.schema));
        if let Expr::ScalarFunction(call) = part
            && [MERGES, PICKS].iter().any(|names| is_among(names, call.name()))
        {
            call.args.iter_mut().for_each(|value| trim(value, context.schema));
        }
    }
    match part {
        Expr::InList(test) => give_one_type(test, context),
        // PostgreSQL settles the type of this constant before it looks at the arms.
        Expr::Case(Case { expr: Some(value), .. }) if text_of(value).is_some_and(|it| it.ends_with(' ')) => {
            convert(value, kernels::as_plain_text());
        }
        _ => {}
    }
    if let Some(pairs) = in_pairs(part, context) {
        *part = pairs;
        return Ok(());
    }
    match part {
        Expr::BinaryExpr(it) if is_comparison(it.op) => compare(&mut it.left, [&mut *it.right], context),
        Expr::Between(it) => compare(&mut it.expr, [&mut *it.low, &mut *it.high], context),
        Expr::InList(it) => compare(&mut it.expr, &mut it.list, context),
        Expr::Case(Case { expr: Some(value), when_then_expr, .. }) => {
            compare(value, when_then_expr.iter_mut().map(|arm| &mut *arm.0), context);
        }
        // A model may have learnt its categories with their padding.
        Expr::ScalarFunction(ScalarFunction { func, args }) if let Some(features) = features_of(func) => {
            for (at, (value, feature)) in args.iter_mut().zip(features).enumerate() {
                if let (Subtype::Char(width), Some(Labels::Texts(labels))) =
                    (subtype_of(value, context), &feature.labels)
                    && labels.iter().any(|label| label.ends_with(' '))
                {
                    convert(value, kernels::as_label(&format!("{} {at}", func.name()), labels, width));
                }
            }
        }
        Expr::ScalarFunction(call) => {
            if let (name @ ("nullif" | "array_has" | "array_position"), [value, other, ..]) =
                (call.func.name(), &mut call.args[..])
                && (name != "array_position" || subtype_of(value, context).is_char())
            {
                compare(value, [other], context);
            }
        }
        Expr::InSubquery(InSubquery { expr, subquery, .. })
        | Expr::SetComparison(SetComparison { expr, subquery, .. }) => {
            let items = context.of_subquery(&subquery.subquery);
            for (column, (value, item)) in fields(expr).iter_mut().zip(items).enumerate() {
                let own = subtype_of(value, context);
                if becomes_char(own, item) {
                    trim(value, context.schema);
                } else if becomes_char(item, own) {
                    trim_column(&mut subquery.subquery, column)?;
                }
            }
        }
        _ => {}
    }
    Ok(())
}

/// If several items name no column of their own query, PostgreSQL makes an array of them, in the value's type if it has one.
fn give_one_type(test: &mut InList, context: &Context) {
    let is_of_row = |part: &Expr| match part {
        Expr::ScalarSubquery(query) => Ok(!query.outer_ref_columns.is_empty()),
        other => Ok(matches!(other, Expr::Column(_))),
    };
    let items = test.list.iter_mut().filter(|item| matches!(item.exists(is_of_row), Ok(false)));
    let (own, items) = (subtype_of(&test.expr, context), Vec::from_iter(items.map(|it| (subtype_of(it, context), it))));
    if items.len() < 2 {
        return;
    }
    let are_chars = common([own].into_iter().chain(items.iter().map(|it| it.0))).is_char();
    for (subtype, item) in items.into_iter().filter(|it| it.0.is_char() != are_chars && !becomes_char(it.0, own)) {
        convert(item, if subtype.is_char() { kernels::as_plain_text() } else { kernels::as_char() });
    }
}

/// A value that becomes a `char` does so only beside one. So it is compared with each of several others on its own.
fn in_pairs(part: &Expr, context: &Context) -> Option<Expr> {
    let pair = |value: &Expr, other: &Expr| {
        let (mut value, mut other) = (value.clone(), other.clone());
        compare(&mut value, [&mut other], context);
        (value, other)
    };
    let is_trimmed = |value: &Expr, other: &Expr| pair(value, other).0 != *value;
    let test = |value: &Expr, operator, other: &Expr| {
        let (value, other) = pair(value, other);
        binary_expr(value, operator, other)
    };
    let (is_negated, condition) = match part {
        Expr::Between(it) if is_trimmed(&it.expr, &it.low) || is_trimmed(&it.expr, &it.high) => {
            (it.negated, test(&it.expr, Operator::GtEq, &it.low).and(test(&it.expr, Operator::LtEq, &it.high)))
        }
        Expr::InList(it) => {
            let (chars, rest): (Vec<_>, Vec<_>) = it.list.iter().partition(|item| is_trimmed(&it.expr, item));
            let found = chars.into_iter().map(|item| test(&it.expr, Operator::Eq, item)).reduce(Expr::or)?;
            let rest = Vec::from_iter(rest.into_iter().map(|item| pair(&it.expr, item).1));
            (it.negated, if rest.is_empty() { found } else { found.or(it.expr.clone().in_list(rest, false)) })
        }
        Expr::Case(Case { expr: Some(value), when_then_expr: arms, else_expr }) => {
            arms.iter().find(|(when, _)| is_trimmed(value, when))?;
            let arms = arms.iter().map(|(when, then)| (test(value, Operator::Eq, when).into(), then.clone()));
            return Some(Expr::Case(Case::new(None, arms.collect(), else_expr.clone())));
        }
        _ => return None,
    };
    Some(if is_negated { Expr::Not(condition.into()) } else { condition })
}

fn compare<'a>(value: &mut Expr, others: impl IntoIterator<Item = &'a mut Expr>, context: &Context) {
    let mut others = Vec::from_iter(others.into_iter().map(fields));
    for (place, value) in fields(value).iter_mut().enumerate() {
        let (own, mut meets_char) = (subtype_of(value, context), false);
        for other in others.iter_mut().filter_map(|row| row.get_mut(place)) {
            let subtype = subtype_of(other, context);
            meets_char |= becomes_char(own, subtype);
            if becomes_char(subtype, own) {
                trim(other, context.schema);
            }
        }
        if meets_char {
            trim(value, context.schema);
        }
    }
}

/// Whether a value does where it is compared with the `other`. Beside a `text`, it is the `char` that is converted.
fn becomes_char(own: Subtype, other: Subtype) -> bool {
    other.is_char() && matches!(own, Subtype::Untyped | Subtype::Varchar)
}

pub fn trim(value: &mut Expr, schema: &DFSchema) {
    match value {
        Expr::ScalarFunction(call) if call.name() == UNTYPED => trim(&mut call.args[0], schema),
        _ if let Some(text) = text_of(value) => *value = lit(text.trim_end_matches(' ')),
        _ if value.get_type(schema).is_ok_and(|it| it.is_string()) => {
            *value = rtrim().call(vec![std::mem::take(value)])
        }
        _ if value.get_type(schema).is_ok_and(|it| item_type(&it).is_string()) => convert(value, kernels::as_char()),
        _ => {}
    }
}

fn convert(value: &mut Expr, kernel: kernels::Kernel) {
    *value = kernel.call(vec![std::mem::take(value)]);
}

fn is_among(list_functions: &str, name: &str) -> bool {
    name.strip_prefix("array_").is_some_and(|name| list_functions.split_whitespace().any(|it| it == name))
}

/// Gives a `char` its padding back, if the part matches it with a pattern that could tell.
fn show_padding(part: &mut Expr, context: &Context) -> Result<()> {
    use Operator::*;
    let (is_blind, value) = match part {
        Expr::Like(Like { expr, pattern, escape_char, .. }) => {
            let is_open = |it: &str| is_open_like(&it.replace(escape_char.unwrap_or('\\'), "\\"));
            (text_of(pattern).is_some_and(is_open), expr)
        }
        Expr::SimilarTo(Like { expr, pattern, escape_char, .. }) => {
            (escape_char.is_none() && text_of(pattern).is_some_and(is_open_similar), expr)
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            LikeMatch | ILikeMatch | NotLikeMatch | NotILikeMatch => (text_of(right).is_some_and(is_open_like), left),
            RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => {
                (text_of(right).is_some_and(is_open_regex), left)
            }
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    if is_blind { Ok(()) } else { pad(value, context) }
}

fn pad(value: &mut Expr, context: &Context) -> Result<()> {
    match subtype_of(value, context) {
        Subtype::Char(Some(width)) => convert(value, kernels::padded(width)),
        Subtype::Char(None) if choices(value).is_empty() => {
            return Err(refusal(
                "PostgreSQL would match this pattern with the padding of a `char`, whose width is not known here",
                "write CAST(value AS TEXT) to match it without its padding",
            ));
        }
        Subtype::Char(None) => return choices(value).into_iter().try_for_each(|choice| pad(choice, context)),
        _ => {}
    }
    Ok(())
}

/// The values of which a part gives one.
fn choices(part: &mut Expr) -> Vec<&mut Expr> {
    match part {
        Expr::Case(it) => {
            it.when_then_expr.iter_mut().map(|arm| &mut *arm.1).chain(it.else_expr.as_deref_mut()).collect()
        }
        Expr::ScalarFunction(call) if CHOICES.contains(&call.name()) => call.args.iter_mut().collect(),
        Expr::WindowFunction(call) if matches!(call.fun.name(), "lag" | "lead") => {
            call.params.args.iter_mut().step_by(2).collect()
        }
        _ => vec![],
    }
}

/// Those of a row. Any other value is its own only field.
fn fields(value: &mut Expr) -> &mut [Expr] {
    let is_row = matches!(value, Expr::ScalarFunction(call) if call.name() == "struct");
    match (value, is_row) {
        (Expr::ScalarFunction(row), true) => &mut row.args,
        (value, _) => std::slice::from_mut(value),
    }
}

fn text_of(value: &Expr) -> Option<&str> {
    value.as_literal()?.try_as_str()?
}

fn is_null(value: &Expr) -> bool {
    value.as_literal().is_some_and(|it| it.is_null())
}
