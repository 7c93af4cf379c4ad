//! Keeps DataFusion from sorting a grouped query by the wrong expression.
//!
//! It replaces any part of an `ORDER BY` by a selected group key that has the same name, and its names leave things
//! out (see [`super::names`]). So with the key `CAST(f AS INT)` selected, `ORDER BY f` would sort by the cast. It looks
//! only at items that are just a key, so an item that could be mistaken is wrapped in a call that lowering removes.

use std::{collections::BTreeSet, ops::ControlFlow};

use datafusion_sql::sqlparser::ast::{self, Visit, Visitor};

use super::{
    folded, folded_path,
    functions::REGISTRY,
    names::{disguise, shows_in_name},
    number,
};

pub fn hide_group_keys(select: &mut ast::Select, order_by: &ast::OrderBy) {
    let ast::OrderByKind::Expressions(sort_keys) = &order_by.kind else { return };
    if matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _) if keys.is_empty()) {
        return;
    }
    let means_an_item = |key: &ast::Expr| {
        let mut items = select.projection.iter().enumerate();
        items.any(|(position, item)| refers_to(key, position, item))
    };
    let sorted: Vec<_> =
        sort_keys.iter().map(|key| &key.expr).filter(|key| !means_an_item(key)).map(Parts::of).collect();
    for (position, item) in select.projection.iter_mut().enumerate() {
        let is_a_key = matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _)
            if keys.iter().any(|key| refers_to(key, position, item)));
        let ast::SelectItem::ExprWithAlias { expr, .. } = item else { continue };
        let own = Parts::of(expr);
        let is_like = |key: &Parts| own.columns.is_subset(&key.columns) && (own.hides_parts || key.hides_parts);
        if own.is_computed_for_each_row(expr) && sorted.iter().any(is_like) {
            // The key becomes the wrapped item, but `HAVING` and the other items may repeat it as it was written.
            if is_a_key && let ast::GroupByExpr::Expressions(keys, _) = &mut select.group_by {
                keys.push(expr.clone());
            }
            disguise(expr, number(position));
        }
    }
}

/// Whether a key is an item's name or its position.
pub fn refers_to(key: &ast::Expr, position: usize, item: &ast::SelectItem) -> bool {
    match (key, item) {
        (ast::Expr::Identifier(name), ast::SelectItem::ExprWithAlias { alias, .. }) => folded(name) == folded(alias),
        (ast::Expr::Value(value), _) => value.to_string() == (position + 1).to_string(),
        _ => false,
    }
}

/// What an expression is made of, outside its subqueries.
#[derive(Default)]
struct Parts {
    columns: BTreeSet<String>,
    /// Whether its name may leave something out.
    hides_parts: bool,
    /// Whether it has an aggregate, a window function or an `unnest`.
    spans_rows: bool,
    depth: usize,
}

impl Parts {
    fn of(expr: &ast::Expr) -> Self {
        let mut parts = Self::default();
        _ = expr.visit(&mut parts);
        parts
    }

    fn is_computed_for_each_row(&self, expr: &ast::Expr) -> bool {
        !self.spans_rows
            && !matches!(expr, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) | ast::Expr::Value(_))
    }
}

impl Visitor for Parts {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        self.hides_parts |= !shows_in_name(expr);
        match expr {
            _ if self.depth > 0 => {}
            ast::Expr::Identifier(column) => _ = self.columns.insert(folded(column)),
            ast::Expr::CompoundIdentifier(path) => self.columns.extend(path.last().map(folded)),
            ast::Expr::Function(function) => {
                let name = folded_path(&function.name);
                self.spans_rows |=
                    function.over.is_some() || name == "unnest" || REGISTRY.aggregates.contains_key(&name);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
