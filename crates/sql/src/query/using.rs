//! Tells `b.id` from `id` after an outer join `USING (id)`.
//!
//! The first is NULL where `b` has no row, and the second is not. DataFusion resolves both to one side's column, so
//! the first kind is wrapped in a call of [`SIDE`] while they can still be told apart.

use std::ops::ControlFlow;

use datafusion_sql::sqlparser::ast::{self, Ident, JoinConstraint, JoinOperator, Spanned, VisitMut, VisitorMut};

use super::{SIDE, call, folded, folded_path, take};
use crate::problem::Problem;

pub fn mark_select(select: &mut ast::Select) -> Result<(), Problem> {
    let Some(mut marker) = Marker::of(select) else { return Ok(()) };
    for item in &mut select.projection {
        match item {
            ast::SelectItem::QualifiedWildcard(ast::SelectItemQualifiedWildcardKind::ObjectName(table), _)
                if marker.tables.contains(&folded_path(table)) =>
            {
                let cause = format!("`{table}.*` is not supported for this side of an outer join with USING");
                return Err(Problem::new(cause, "list the columns, or join with ON").at(table.span()));
            }
            ast::SelectItem::UnnamedExpr(expr @ ast::Expr::CompoundIdentifier(_)) => {
                if let Some(alias) = marker.one_sided(expr).cloned() {
                    *item = ast::SelectItem::ExprWithAlias { expr: take(expr), alias };
                }
            }
            _ => {}
        }
    }
    _ = select.visit(&mut marker);
    Ok(())
}

pub fn mark_order_by(select: &ast::Select, order_by: &mut ast::OrderBy) {
    if let Some(mut marker) = Marker::of(select) {
        _ = order_by.visit(&mut marker);
    }
}

#[derive(Default)]
struct Marker {
    /// The tables that may have no row.
    tables: Vec<String>,
    /// The columns in `USING`.
    columns: Vec<String>,
    is_natural: bool,
}

impl Marker {
    fn of(select: &ast::Select) -> Option<Self> {
        let mut marker = Self::default();
        select.from.iter().for_each(|from| _ = marker.add_joins(from));
        (!marker.tables.is_empty()).then_some(marker)
    }

    /// Gives the names of all the tables in `from`.
    fn add_joins(&mut self, from: &ast::TableWithJoins) -> Vec<String> {
        let mut left = self.add_table(&from.relation);
        for join in &from.joins {
            let right = self.add_table(&join.relation);
            let (constraint, optional) = match &join.join_operator {
                JoinOperator::Left(it) | JoinOperator::LeftOuter(it) => (it, right.clone()),
                JoinOperator::Right(it) | JoinOperator::RightOuter(it) => (it, left.clone()),
                JoinOperator::FullOuter(it) => (it, [&left[..], &right].concat()),
                _ => (&JoinConstraint::None, vec![]),
            };
            match constraint {
                JoinConstraint::Using(columns) => self.columns.extend(columns.iter().map(folded_path)),
                JoinConstraint::Natural => self.is_natural = true,
                JoinConstraint::On(_) | JoinConstraint::None => {}
            }
            if matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural) {
                self.tables.extend(optional);
            }
            left.extend(right);
        }
        left
    }

    fn add_table(&mut self, table: &ast::TableFactor) -> Vec<String> {
        use ast::TableFactor::*;
        match table {
            Table { alias: Some(alias), .. }
            | Derived { alias: Some(alias), .. }
            | UNNEST { alias: Some(alias), .. } => {
                vec![folded(&alias.name)]
            }
            Table { name, .. } => vec![folded_path(name)],
            NestedJoin { table_with_joins, .. } => self.add_joins(table_with_joins),
            _ => vec![],
        }
    }

    /// The column's name, if `expr` is a `USING` column of a table that may have no row.
    fn one_sided<'a>(&self, expr: &'a ast::Expr) -> Option<&'a Ident> {
        let ast::Expr::CompoundIdentifier(path) = expr else { return None };
        let [table, column] = &path[..] else { return None };
        (self.tables.contains(&folded(table)) && (self.is_natural || self.columns.contains(&folded(column))))
            .then_some(column)
    }
}

impl VisitorMut for Marker {
    type Break = ();

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        if self.one_sided(expr).is_some() {
            let argument = ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(take(expr)));
            *expr = call(Ident::with_quote('"', SIDE), vec![argument]);
        }
        ControlFlow::Continue(())
    }
}
