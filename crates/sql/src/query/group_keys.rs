//! Gives different names to keys of a `GROUP BY` that DataFusion would name alike, and then refuse.
//!
//! Its names leave out casts, parentheses and the text of subqueries (see [`super::calls`]), so `a / 2` and
//! `CAST(a AS DOUBLE) / 2` have one name. Such keys are wrapped in a numbered call that lowering removes. DataFusion
//! recognizes a key elsewhere in the query by its form, so each place that repeats the key, in any spelling, is wrapped in
//! the same way. The names are bound by now, and a key that is an item is its position.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{self, VisitMut, VisitorMut, visit_expressions_mut};

use super::{bare, calls::disguise, meaning::Meaning, number, take};

pub fn tell_group_keys_apart(select: &mut ast::Select, order_by: Option<&mut ast::OrderBy>) {
    let keys = computed_keys(select);
    let outlines: Vec<String> = keys.iter().map(|key| outline(key)).collect();
    let has_twin = |at: &usize| outlines.iter().filter(|other| **other == outlines[*at]).count() > 1;
    let keys: Vec<_> = (0..keys.len()).filter(has_twin).map(|at| Meaning::of(keys[at])).collect();
    if keys.is_empty() {
        return;
    }
    let mut wrapper = Wrapper { keys, open: Vec::new() };
    _ = select.projection.visit(&mut wrapper);
    _ = select.group_by.visit(&mut wrapper);
    _ = select.having.visit(&mut wrapper);
    _ = select.named_window.visit(&mut wrapper);
    _ = select.qualify.visit(&mut wrapper);
    _ = select.distinct.visit(&mut wrapper);
    _ = order_by.map(|order_by| order_by.visit(&mut wrapper));
}

/// The different keys that are not just a column, with an item's expression in place of its position.
fn computed_keys(select: &ast::Select) -> Vec<&ast::Expr> {
    let ast::GroupByExpr::Expressions(written, _) = &select.group_by else { return vec![] };
    let in_sets = written.iter().flat_map(|key| match key {
        ast::Expr::Rollup(sets) | ast::Expr::Cube(sets) | ast::Expr::GroupingSets(sets) => {
            sets.iter().flatten().collect()
        }
        _ => vec![key],
    });
    let mut keys = Vec::new();
    for key in in_sets {
        let position = if let ast::Expr::Value(value) = key { value.to_string().parse::<usize>().ok() } else { None };
        let item = position.and_then(|position| select.projection.get(position.checked_sub(1)?));
        let key = bare(if let Some(ast::SelectItem::ExprWithAlias { expr, .. }) = item { expr } else { key });
        if !matches!(key, ast::Expr::CompoundIdentifier(_)) && !keys.contains(&key) {
            keys.push(key);
        }
    }
    keys
}

/// The text of a key without the parts that its name may leave out.
fn outline(key: &ast::Expr) -> String {
    use ast::Expr::*;
    let mut key = key.clone();
    _ = visit_expressions_mut(&mut key, |part| {
        match part {
            Nested(inner) | Cast { expr: inner, .. } => *part = take(inner),
            Subquery(_) | InSubquery { .. } | Exists { .. } | AnyOp { .. } | AllOp { .. } => *part = number(0),
            _ => {}
        }
        ControlFlow::<()>::Continue(())
    });
    key.to_string().to_lowercase()
}

struct Wrapper {
    keys: Vec<Meaning>,
    /// Which key each expression that is being visited was, before the keys inside it were wrapped.
    open: Vec<Option<usize>>,
}

impl VisitorMut for Wrapper {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        // A key in parentheses is wrapped once, inside them.
        let meaning = (!matches!(expr, ast::Expr::Nested(_))).then(|| Meaning::of(expr));
        self.open.push(self.keys.iter().position(|key| Some(key) == meaning.as_ref()));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if let Some(key) = self.open.pop().flatten() {
            disguise(expr, number(key));
        }
        ControlFlow::Continue(())
    }
}
