//! Restates what DataFusion's planner would refuse, or would give a type that surprises.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{self, Ident, VisitMut, VisitorMut};

use super::{
    argument, call, folded, folded_path,
    functions::{REGISTRY, RuleSetFunction, SERIES, rule_function_named},
    group_keys::tell_group_keys_apart,
    names::{Calls, distinct_on_positions, group_all_by_no_constants, lift_above_unnest, name_items, order_by_names},
    number,
    sort_keys::hide_group_keys,
    survey::rule_set_of,
    take, using,
    wildcards::resolve_wildcard_names,
};
use crate::sql_error::SqlError;

pub fn rewrite(syntax: &mut impl VisitMut) -> Result<(), Vec<SqlError>> {
    syntax.visit(&mut Rewriter::default()).break_value().map_or(Ok(()), |sql_error| Err(vec![sql_error]))
}

#[derive(Default)]
struct Rewriter {
    unnamed_tables: usize,
    calls: Calls,
}

impl VisitorMut for Rewriter {
    type Break = SqlError;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
        // The `ORDER BY` may repeat a key, and a `SELECT` alone does not see it.
        if let (ast::SetExpr::Select(select), Some(order_by)) = (&mut *query.body, &mut query.order_by) {
            name_items(&mut select.projection);
            tell_group_keys_apart(select, Some(order_by));
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<SqlError> {
        if let Some(fetch) = query.fetch.take() {
            let limit = Some(fetch.quantity.unwrap_or(number(1)));
            let offset = match query.limit_clause.take() {
                Some(ast::LimitClause::LimitOffset { offset, .. }) => offset,
                _ => None,
            };
            query.limit_clause = Some(ast::LimitClause::LimitOffset { limit, offset, limit_by: vec![] });
        }
        if let (ast::SetExpr::Select(select), Some(order_by)) = (&mut *query.body, &mut query.order_by) {
            using::mark_order_by(select, order_by);
            order_by_names(&select.projection, order_by);
            hide_group_keys(select, order_by);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<SqlError> {
        for join in select.from.iter_mut().flat_map(|from| &mut from.joins) {
            match &join.join_operator {
                ast::JoinOperator::Semi(on) => join.join_operator = ast::JoinOperator::LeftSemi(on.clone()),
                ast::JoinOperator::Anti(on) => join.join_operator = ast::JoinOperator::LeftAnti(on.clone()),
                _ => {}
            }
        }
        if select.projection.is_empty() && select.flavor != ast::SelectFlavor::Standard {
            select.projection.push(ast::SelectItem::Wildcard(Default::default()));
        }
        select.projection.iter_mut().for_each(resolve_wildcard_names);
        group_all_by_no_constants(select);
        name_items(&mut select.projection);
        tell_group_keys_apart(select, None);
        distinct_on_positions(select).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<SqlError> {
        lift_above_unnest(select);
        using::mark_select(select).map_or_else(ControlFlow::Break, ControlFlow::Continue)
    }

    fn post_visit_table_factor(&mut self, table: &mut ast::TableFactor) -> ControlFlow<SqlError> {
        if let ast::TableFactor::UNNEST { array_exprs: lists, .. } = table
            && lists.len() > 1
        {
            lists.iter_mut().for_each(|list| self.calls.tell_list_apart(list));
        }
        match table {
            // The alias shows where the `FROM` of the enclosing query begins.
            ast::TableFactor::Derived { alias: alias @ None, .. }
            | ast::TableFactor::UNNEST { alias: alias @ None, .. } => {
                self.unnamed_tables += 1;
                *alias = Some(table_alias(Ident::new(format!("subquery_{}", self.unnamed_tables))));
            }
            ast::TableFactor::UNNEST { alias: Some(alias), array_exprs, .. }
                if alias.columns.is_empty() && array_exprs.len() == 1 =>
            {
                alias.columns.push(ast::TableAliasColumnDef { name: alias.name.clone(), data_type: None });
            }
            ast::TableFactor::Table { name, alias, args: Some(arguments), .. }
                if SERIES.contains(&&*folded_path(name)) =>
            {
                let name = Ident::new(folded_path(name));
                let mut alias = alias.take().unwrap_or_else(|| table_alias(name.clone()));
                if alias.columns.is_empty() {
                    alias.columns.push(ast::TableAliasColumnDef::from_name("value"));
                }
                *table = ast::TableFactor::UNNEST {
                    alias: Some(alias),
                    array_exprs: vec![call(name, std::mem::take(&mut arguments.args))],
                    with_offset: false,
                    with_offset_alias: None,
                    with_ordinality: false,
                };
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<SqlError> {
        match expr {
            // DataFusion's variables have a type and are never taken for constants.
            ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), span }) => {
                *expr = ast::Expr::Identifier(Ident::with_span(*span, name.replace('$', "@")));
            }
            // In brackets DataFusion does not see the columns of an outer query.
            ast::Expr::Array(list) => {
                *expr = call(Ident::new("make_array"), list.elem.drain(..).map(argument).collect())
            }
            // Over a list, DataFusion's `ANY` is false where a NULL makes it unknown. Its `ALL` is right.
            ast::Expr::AnyOp { left, compare_op, right, .. }
                if !matches!(**right, ast::Expr::Subquery(_))
                    && let Some(compare_op) = opposite(compare_op) =>
            {
                let none = ast::Expr::AllOp { left: take(left).into(), compare_op, right: take(right).into() };
                *expr = ast::Expr::UnaryOp { op: ast::UnaryOperator::Not, expr: ast::Expr::Nested(none.into()).into() };
            }
            ast::Expr::Function(function) => {
                let name = folded_path(&function.name);
                if let Some(table) = rule_function_named(&name).and(rule_set_of(function)) {
                    *expr = call(Ident::with_quote('"', RuleSetFunction::name_for(&name, &folded(table))), vec![]);
                    return ControlFlow::Continue(());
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

fn opposite(comparison: &ast::BinaryOperator) -> Option<ast::BinaryOperator> {
    use ast::BinaryOperator::*;
    let pairs = [(Eq, NotEq), (NotEq, Eq), (Lt, GtEq), (GtEq, Lt), (Gt, LtEq), (LtEq, Gt)];
    pairs.into_iter().find_map(|(known, opposite)| (known == *comparison).then_some(opposite))
}

fn table_alias(name: Ident) -> ast::TableAlias {
    ast::TableAlias { explicit: true, name, columns: vec![], at: None }
}
