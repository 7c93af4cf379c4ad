//! What an expression is made of, once its names are bound.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{self, Visit, Visitor};

use super::{
    bare, folded_path,
    functions::{REGISTRY, rule_function_named},
    names::{Star, star_of},
    quoted,
    slashes::unmarked,
    take,
};

/// Columns and rules count wherever they are, and other calls only outside the expression's subqueries.
#[derive(Default)]
pub struct Parts {
    pub has_column: bool,
    pub has_rule: bool,
    pub has_aggregate: bool,
    pub has_unnest: bool,
    pub has_window: bool,
    pub has_subquery: bool,
    depth: usize,
}

impl Parts {
    pub fn of(syntax: &impl Visit) -> Self {
        let mut parts = Self::default();
        _ = syntax.visit(&mut parts);
        parts
    }

    /// Whether it only computes with columns and constants.
    pub fn is_scalar(&self) -> bool {
        !(self.has_rule || self.has_aggregate || self.has_unnest || self.has_window || self.has_subquery)
    }

    pub fn is_constant(&self) -> bool {
        self.is_scalar() && !self.has_column
    }
}

impl Visitor for Parts {
    type Break = ();

    fn pre_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.has_subquery = true;
        self.depth += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.depth -= 1;
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        match expr {
            ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) => self.has_column = true,
            _ if is_rule_call(expr) => self.has_rule = true,
            ast::Expr::Function(function) if self.depth == 0 => {
                self.has_window |= function.over.is_some();
                self.has_aggregate |= function.over.is_none() && spans_rows(expr);
                self.has_unnest |= folded_path(&function.name) == "unnest";
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// Whether `holds` is true of `expr` or of anything in it, also in its subqueries.
pub fn any_part(expr: &ast::Expr, holds: impl Fn(&ast::Expr) -> bool) -> bool {
    let check = |part: &ast::Expr| if holds(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    ast::visit_expressions(expr, check).is_break()
}

/// Gives each unnamed column that has such a part its text for a name, before that part is replaced.
pub fn name_as_written(select: &mut ast::Select, is_replaced: impl Fn(&ast::Expr) -> bool) {
    for item in &mut select.projection {
        if let ast::SelectItem::UnnamedExpr(expr) = item
            && any_part(expr, &is_replaced)
            && !any_part(expr, |part| star_of(part) == Some(Star::Each))
        {
            *item =
                ast::SelectItem::ExprWithAlias { alias: quoted(&unmarked(bare(expr)).to_string()), expr: take(expr) };
        }
    }
}

/// Whether it is the call of an aggregate or of a window function.
pub fn spans_rows(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Function(function)
        if function.over.is_some() || REGISTRY.aggregates.contains_key(&folded_path(&function.name)))
}

/// Whether it is a [`RuleCall`](super::names::RuleCall).
pub fn is_rule_call(expr: &ast::Expr) -> bool {
    matches!(expr, ast::Expr::Function(function)
        if folded_path(&function.name).split_once('(').is_some_and(|(name, _)| rule_function_named(name).is_some()))
}
