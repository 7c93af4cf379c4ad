//! Puts each parameter's value into the parsed query, as a constant. No value is ever parsed as SQL.

use std::ops::ControlFlow;

use baton_protocol::params::{Param, Params};
use datafusion_sql::sqlparser::{
    ast::{self, Spanned, VisitMut, VisitorMut},
    tokenizer::Span,
};

use super::{bare, parts::name_as_written};
use crate::sql_error::SqlError;

pub fn bind_params(syntax: &mut impl VisitMut, params: &Params) -> Result<(), Vec<SqlError>> {
    if params.is_empty() {
        return Ok(());
    }
    syntax.visit(&mut Binding(params)).break_value().map_or(Ok(()), |sql_error| Err(vec![sql_error]))
}

struct Binding<'a>(&'a Params);

impl Binding<'_> {
    fn value_of(&self, expr: &ast::Expr) -> Option<&Param> {
        let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = expr else {
            return None;
        };
        self.0.get(name.strip_prefix('$')?)
    }

    /// As a key, a number would be taken for a column's position, and a text may be meant as a column's name.
    fn refuse_as_key(&self, key: &ast::Expr) -> ControlFlow<SqlError> {
        match bare(key) {
            ast::Expr::Rollup(sets) | ast::Expr::Cube(sets) | ast::Expr::GroupingSets(sets) => {
                sets.iter().flatten().try_for_each(|key| self.refuse_as_key(key))
            }
            ast::Expr::Tuple(keys) => keys.iter().try_for_each(|key| self.refuse_as_key(key)),
            key if self.value_of(key).is_some() => {
                let cause = format!("`{key}` is a constant, so it cannot order or group rows");
                ControlFlow::Break(SqlError::new(cause, "leave it out, or choose a column with CASE").at(key.span()))
            }
            _ => ControlFlow::Continue(()),
        }
    }
}

impl VisitorMut for Binding<'_> {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
        match query.order_by.as_ref().map(|order| &order.kind) {
            Some(ast::OrderByKind::Expressions(keys)) => keys.iter().try_for_each(|key| self.refuse_as_key(&key.expr)),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<SqlError> {
        if let ast::GroupByExpr::Expressions(keys, _) = &select.group_by {
            keys.iter().try_for_each(|key| self.refuse_as_key(key))?;
        }
        if let Some(ast::Distinct::On(keys)) = &select.distinct {
            keys.iter().try_for_each(|key| self.refuse_as_key(key))?;
        }
        // A column's name must not depend on a value.
        name_as_written(select, |part| self.value_of(part).is_some());
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        if let Some(param) = self.value_of(expr) {
            *expr = constant(param, expr.span());
        }
        ControlFlow::Continue(())
    }
}

fn constant(param: &Param, span: Span) -> ast::Expr {
    let (text, value) = (param.to_string(), |value: ast::Value| ast::Expr::Value(value.with_span(span)));
    match param {
        Param::Boolean(is_true) => value(ast::Value::Boolean(*is_true)),
        Param::Integer(_) | Param::Double(_) => match text.strip_prefix('-') {
            None => value(ast::Value::Number(text, false)),
            Some(digits) => {
                let expr = value(ast::Value::Number(digits.into(), false)).into();
                ast::Expr::Nested(ast::Expr::UnaryOp { op: ast::UnaryOperator::Minus, expr }.into())
            }
        },
        Param::Date(_) => {
            let expr = value(ast::Value::SingleQuotedString(text)).into();
            ast::Expr::Cast { kind: ast::CastKind::Cast, expr, data_type: ast::DataType::Date, format: None }
        }
        Param::Text(_) => value(ast::Value::SingleQuotedString(text)),
    }
}
