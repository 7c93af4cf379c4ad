//! Restates what DataFusion's planner would refuse, or would give a type that surprises.

use std::ops::ControlFlow;

use arrow::datatypes::IntervalMonthDayNano;
use baton_types::{interval_text, read_interval};
use datafusion_sql::sqlparser::ast::{self, Ident, Spanned, VisitMut, VisitorMut};

use super::{
    Composite, argument, call,
    calls::{Calls, disguise},
    folded_path,
    functions::REGISTRY,
    long_numbers::keep_digits,
    number,
    overloads::{choose_by_syntax, standardize},
    rows::pad_row,
    take,
    typing::hide_texts,
    values_of,
};

pub fn rewrite(syntax: &mut impl VisitMut) {
    keep_digits(syntax);
    _ = syntax.visit(&mut Rewriter::default());
}

#[derive(Default)]
struct Rewriter {
    calls: Calls,
}

impl VisitorMut for Rewriter {
    type Break = ();

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        if let Some(fetch) = query.fetch.take() {
            let limit = Some(fetch.quantity.unwrap_or(number(1)));
            let offset = match query.limit_clause.take() {
                Some(ast::LimitClause::LimitOffset { offset, .. }) => offset,
                _ => None,
            };
            query.limit_clause = Some(ast::LimitClause::LimitOffset { limit, offset, limit_by: vec![] });
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        for ast::NamedWindowDefinition(_, window) in &mut select.named_window {
            if let ast::NamedWindowExpr::WindowSpec(window) = window {
                self.calls.tell_window_apart(window);
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, table: &mut ast::TableFactor) -> ControlFlow<()> {
        if let ast::TableFactor::UNNEST { array_exprs: lists, .. } = table
            && lists.len() > 1
        {
            lists.iter_mut().for_each(|list| self.calls.tell_list_apart(list));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        choose_by_syntax(expr);
        hide_texts(expr);
        if let ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) = expr {
            standardize(data_type);
        }
        match expr {
            ast::Expr::BinaryOp { left, op: ast::BinaryOperator::PGStartsWith, right } => {
                *expr = call(Ident::new("starts_with"), vec![argument(take(left)), argument(take(right))]);
            }
            ast::Expr::CompoundFieldAccess { access_chain, .. } => {
                for step in access_chain {
                    if let ast::AccessExpr::Subscript(ast::Subscript::Slice {
                        lower_bound,
                        upper_bound,
                        stride: None,
                    }) = step
                    {
                        lower_bound.get_or_insert_with(|| number(1));
                        upper_bound.get_or_insert_with(|| ast::Expr::value(ast::Value::Number("-1".into(), false)));
                    }
                }
            }
            // To DataFusion `^` is exclusive or.
            ast::Expr::BinaryOp { left, op: ast::BinaryOperator::BitwiseXor, right } => {
                *expr = call(Ident::new("power"), vec![argument(take(left)), argument(take(right))]);
            }
            ast::Expr::BinaryOp { left, op: ast::BinaryOperator::PGOverlap, right } => {
                *expr = call(Ident::new("array_has_any"), vec![argument(take(left)), argument(take(right))]);
            }
            ast::Expr::UnaryOp { op: ast::UnaryOperator::BitwiseNot, expr: bits } => {
                let ones = ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr: number(1).into() };
                *expr =
                    ast::Expr::BinaryOp { left: take(bits).into(), op: ast::BinaryOperator::Xor, right: ones.into() };
            }
            // DataFusion's variables have a type and are never taken for constants.
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), span }) => {
                *expr = ast::Expr::Identifier(Ident::with_span(*span, name.replace('$', "@")));
            }
            // DataFusion would put the minus into the text, where it negates only the first of several parts.
            ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr: operand }
                if let ast::Expr::Interval(interval) = &**operand =>
            {
                match negated(interval) {
                    Some(constant) => *expr = ast::Expr::Interval(constant),
                    None => **operand = ast::Expr::Nested(take(operand).into()),
                }
            }
            ast::Expr::Interval(interval)
                if let ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr: value } = &*interval.value
                    && let Some(constant) = negated(&ast::Interval { value: value.clone(), ..interval.clone() }) =>
            {
                *interval = constant;
            }
            ast::Expr::Interval(interval)
                if let Some(text) = written_interval(interval).filter(|text| text.contains(['.', ':']))
                    && let Some(parts) = read_interval(&text) =>
            {
                *interval = with_parts(interval, parts);
            }
            // In a frame DataFusion takes only a text.
            ast::Expr::Interval(ast::Interval { value, leading_field: Some(_), .. })
                if let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Number(digits, _), span }) =
                    &**value =>
            {
                **value = ast::Expr::Value(ast::Value::SingleQuotedString(digits.clone()).with_span(*span));
            }
            // In brackets DataFusion does not see the columns of an outer query.
            ast::Expr::Array(list) => {
                *expr = call(Ident::new("make_array"), list.elem.drain(..).map(argument).collect())
            }
            ast::Expr::Tuple(fields) if !fields.is_empty() => pad_row(fields),
            // Over a list, DataFusion's `ANY` is false where a NULL makes it unknown. Its `ALL` is right.
            ast::Expr::AnyOp { left, compare_op, right, .. }
                if !matches!(**right, ast::Expr::Subquery(_))
                    && let Some(compare_op) = opposite(compare_op) =>
            {
                let none = ast::Expr::AllOp { left: take(left).into(), compare_op, right: take(right).into() };
                *expr = ast::Expr::UnaryOp { op: ast::UnaryOperator::Not, expr: ast::Expr::Nested(none.into()).into() };
            }
            // This type has a mark, which `VALUES` would demand of every row. A function's result has none.
            ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. })
                if matches!(data_type, ast::DataType::Timestamp(Some(9), _)) =>
            {
                disguise(expr, number(0));
            }
            // Nothing else would tell it from a cast that coercion has made, which keeps the zones, and pairs fields
            // in another way.
            ast::Expr::Cast { data_type: nested @ (ast::DataType::Array(_) | ast::DataType::Struct(..)), .. }
                if ["TIMESTAMP", "STRUCT"].iter().any(|word| nested.to_string().contains(word)) =>
            {
                disguise(expr, number(0));
            }
            ast::Expr::Function(function) => {
                let name = folded_path(&function.name);
                // DataFusion's own makes floats of decimals, and texts of numbers.
                if matches!(&*name, "nvl" | "ifnull") && values_of(function).is_some_and(|it| it.len() == 2) {
                    function.name = vec![Ident::with_span(function.name.span(), "coalesce")].into();
                }
                if let Some(composite) = Composite::named(&name) {
                    composite.take_in_order(function);
                }
                let is_aggregate = REGISTRY.aggregates.contains_key(&name) && name != "grouping";
                if is_aggregate || function.over.is_some() || name == "unnest" {
                    self.calls.tell_apart(function);
                }
                if REGISTRY.is_unsigned(&name) {
                    let (kind, data_type) = (ast::CastKind::Cast, ast::DataType::BigInt(None));
                    *expr = ast::Expr::Cast { kind, expr: Box::new(take(expr)), data_type, format: None };
                }
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// As a constant, by which a series knows that its step is whole days.
fn negated(interval: &ast::Interval) -> Option<ast::Interval> {
    Some(with_parts(interval, read_interval(&written_interval(interval)?)?.checked_neg()?))
}

/// Its text, with the unit that follows the quotes.
pub fn written_interval(interval: &ast::Interval) -> Option<String> {
    let ast::Expr::Value(written) = &*interval.value else { return None };
    let amount = written.value.clone().into_string().unwrap_or_else(|| written.value.to_string());
    Some(interval.leading_field.iter().fold(amount, |amount, unit| format!("{amount} {unit}")))
}

fn with_parts(interval: &ast::Interval, parts: IntervalMonthDayNano) -> ast::Interval {
    let value = ast::Expr::value(ast::Value::SingleQuotedString(interval_text(parts))).into();
    ast::Interval { value, leading_field: None, ..interval.clone() }
}

fn opposite(comparison: &ast::BinaryOperator) -> Option<ast::BinaryOperator> {
    use ast::BinaryOperator::*;
    let pairs = [(Eq, NotEq), (NotEq, Eq), (Lt, GtEq), (GtEq, Lt), (Gt, LtEq), (LtEq, Gt)];
    pairs.into_iter().find_map(|(known, opposite)| (known == *comparison).then_some(opposite))
}
