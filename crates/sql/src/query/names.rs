//! Keeps the names that DataFusion makes up for expressions from clashing.
//!
//! It finds a computed column again by its name, and refuses two with the same. Its names leave out casts,
//! parentheses and the text of subqueries, so `sum((a + b) * c)` would clash with `sum(a + b * c)`.

use std::{
    collections::{HashMap, HashSet},
    ops::ControlFlow,
};

use datafusion_sql::sqlparser::ast::{self, Ident, visit_expressions};

use super::{NUMBERED, argument, call, number, take};

/// Names each computed item as it is written. Repeats, as in `SELECT id, 0, 0`, also get their position.
pub fn name_items(items: &mut [ast::SelectItem]) {
    let mut seen = HashSet::new();
    for (position, item) in items.iter_mut().enumerate() {
        let ast::SelectItem::UnnamedExpr(expr) = item else { continue };
        let mut bare = &*expr;
        while let ast::Expr::Nested(inner) = bare {
            bare = inner;
        }
        let name = match bare.to_string() {
            name if !seen.insert(name.clone()) => format!("{name}:{}", position + 1),
            _ if matches!(bare, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)) => continue,
            name => name,
        };
        *item = ast::SelectItem::ExprWithAlias { expr: take(expr), alias: Ident::with_quote('"', name) };
    }
}

/// Orders by an item's name where `ORDER BY` repeats its expression, which DataFusion would compute a second time.
pub fn order_by_names(items: &[ast::SelectItem], order_by: &mut ast::OrderBy) {
    let ast::OrderByKind::Expressions(keys) = &mut order_by.kind else { return };
    // A bare name or number means an item already.
    for key in keys.iter_mut().filter(|key| !matches!(key.expr, ast::Expr::Identifier(_) | ast::Expr::Value(_))) {
        let name = items.iter().find_map(|item| match item {
            ast::SelectItem::ExprWithAlias { expr, alias } if *expr == key.expr => Some(alias),
            _ => None,
        });
        if let Some(name) = name {
            key.expr = ast::Expr::Identifier(name.clone());
        }
    }
}

/// The aggregate and window calls of one query whose names could clash.
#[derive(Default)]
pub struct Calls(HashMap<String, usize>);

impl Calls {
    /// Puts a number into the call that is the same wherever it is written the same.
    pub fn tell_apart(&mut self, function: &mut ast::Function) {
        use ast::Expr::*;
        let is_left_out = |part: &ast::Expr| match part {
            Cast { .. } | Nested(_) | Subquery(_) | InSubquery { .. } | Exists { .. } => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        if visit_expressions(function, is_left_out).is_continue() {
            return;
        }
        let count = self.0.len();
        let own = *self.0.entry(function.to_string()).or_insert(count);
        if let ast::FunctionArguments::List(list) = &mut function.args
            && let Some(ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(first))) = list.args.first_mut()
        {
            *first = call(Ident::with_quote('"', NUMBERED), vec![argument(take(first)), argument(number(own))]);
        }
    }
}
