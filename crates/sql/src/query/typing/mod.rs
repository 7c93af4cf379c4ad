//! Chooses the types that DataFusion's coercion would choose otherwise than PostgreSQL and DuckDB do.
//!
//! It runs first, from the inputs up, and writes its choices as casts and typed constants. Coercion does the rest.

mod arithmetic;
mod expression;
mod items;
mod meeting;
mod operand;
mod planner;
mod untyped;

use datafusion_common::{
    DFSchemaRef, Result,
    tree_node::{Transformed, TreeNode},
};
use datafusion_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Union};
pub use expression::in_expression;
pub use planner::Operators;
pub use untyped::{UNTYPED, hide_texts};

use self::meeting::{Meeting, meet_in_queries};
use super::bind::restate_operator;

pub fn in_plan(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(in_operator(plan, &mut vec![])?.data)
}

/// `tables` are those that a subquery can see, with the types that they have by now.
fn in_operator(operator: LogicalPlan, tables: &mut Vec<DFSchemaRef>) -> Result<Transformed<LogicalPlan>> {
    let outer = tables.len();
    let below = operator.map_children(|input| in_operator(input, tables))?;
    let below = below.transform_data(|operator| operator.map_subqueries(|subquery| in_operator(subquery, tables)))?;
    let operator = in_own_expressions(below, tables)?;
    if let LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) = operator.data {
        tables.truncate(outer);
    }
    if let LogicalPlan::SubqueryAlias(_) | LogicalPlan::TableScan(_) = operator.data {
        tables.push(operator.data.schema().clone());
    }
    Ok(operator)
}

#[inline(never)] // Its frame would be on the stack once for each level of the plan.
fn in_own_expressions(below: Transformed<LogicalPlan>, tables: &[DFSchemaRef]) -> Result<Transformed<LogicalPlan>> {
    let own = restate_operator(below.data, &|expr, schema| {
        let typed = in_expression(with_outer_types(expr.clone(), tables)?, schema)?;
        let has_changed = typed != expr;
        Ok(Transformed::new_transformed(typed, has_changed))
    })?;
    let has_changed = below.transformed || own.transformed || matches!(own.data, LogicalPlan::Union(_));
    let operator = match own.data {
        LogicalPlan::Union(union) => in_union(union)?,
        LogicalPlan::Values(rows) if has_changed => LogicalPlanBuilder::values(rows.values)?.build()?,
        other if has_changed => other.recompute_schema()?,
        other => other,
    };
    Ok(Transformed::new_transformed(operator, has_changed))
}

/// A reference to an outer column has a copy of the type that the column had at first.
fn with_outer_types(expr: Expr, tables: &[DFSchemaRef]) -> Result<Expr> {
    let correct = |part| match part {
        Expr::OuterReferenceColumn(copy, column)
            if let Some(field) =
                tables.iter().rev().find_map(|it| Some(it.field(it.maybe_index_of_column(&column)?)))
                && copy.data_type() != field.data_type() =>
        {
            Ok(Transformed::yes(Expr::OuterReferenceColumn(field.clone(), column)))
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(expr.transform_up(correct)?.data)
}

fn in_union(mut union: Union) -> Result<LogicalPlan> {
    for column in 0..union.schema.fields().len() {
        meet_in_queries(None, &mut union.inputs, column, Meeting::Choice)?;
    }
    items::union(union.inputs)
}
