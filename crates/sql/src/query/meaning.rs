//! Tells whether two expressions are the same but for their spelling, as `x::TEXT` and `CAST((x) AS VARCHAR)` are, or `x ^ 2` and `pow(x, 2)`.

use std::{collections::BTreeSet, ops::ControlFlow};

use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::DFSchema;
use datafusion_sql::{
    planner::{PlannerContext, SqlToRel},
    sqlparser::ast::{self, VisitMut, VisitorMut},
};

use super::{Binder, bare, parts::is_rule_call, quoted, rewrite::rewrite, slashes::unmarked};

/// An expression whose names are bound, in a form that is fit only for comparing.
#[derive(PartialEq)]
pub enum Meaning {
    /// As DataFusion plans it, if its columns have no types.
    Planned(Box<datafusion_expr::Expr>),
    /// It cannot be planned without the types.
    Written(Box<ast::Expr>),
}

impl Meaning {
    pub fn of(expr: &ast::Expr) -> Self {
        let (mut outline, mut leaves) = (unmarked(expr), Leaves::default());
        _ = VisitMut::visit(&mut outline, &mut leaves);
        rewrite(&mut outline);
        let fields: Vec<_> = leaves.0.into_iter().map(|name| Field::new(name, DataType::Null, true)).collect();
        let planned = DFSchema::try_from(Schema::new(fields)).and_then(|schema| {
            SqlToRel::new(&Binder::default()).sql_to_expr(outline, &schema, &mut PlannerContext::new())
        });
        // DataFusion notes a function's other name as an alias.
        let planned = planned.map(|planned| planned.unalias_nested().data);
        planned.map_or_else(|_| Self::Written(bare(expr).clone().into()), |planned| Self::Planned(planned.into()))
    }
}

/// Turns each part that needs the query around it into a column, which is called as the part is written.
#[derive(Default)]
struct Leaves(BTreeSet<String>);

impl VisitorMut for Leaves {
    type Break = ();

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<()> {
        use ast::Expr::*;
        let is_variable = matches!(expr, Value(it) if matches!(it.value, ast::Value::Placeholder(_)));
        if matches!(expr, Identifier(_) | CompoundIdentifier(_) | Subquery(_) | InSubquery { .. } | Exists { .. })
            || is_variable
            || is_rule_call(expr)
        {
            let name = expr.to_string();
            *expr = Identifier(quoted(&name));
            self.0.insert(name);
        }
        ControlFlow::Continue(())
    }
}
