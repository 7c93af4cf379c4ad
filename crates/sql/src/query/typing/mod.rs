//! Chooses the types that DataFusion's coercion would choose otherwise than PostgreSQL and DuckDB do.
//!
//! It runs first, from the inputs up, and writes its choices as casts and typed constants. Coercion does the rest.

mod arithmetic;
mod expression;
mod fractions;
mod items;
mod meeting;
mod operand;
mod planner;
mod untyped;
pub mod zones;

use std::cell::RefCell;

use datafusion_common::{
    DFSchemaRef, Result,
    tree_node::{Transformed, TreeNode},
};
use datafusion_expr::{Distinct, Expr, LogicalPlan, LogicalPlanBuilder, Union};
pub use expression::in_expression;
pub use planner::Operators;
pub use untyped::{UNTYPED, hide_texts};

use self::{
    fractions::{make_terms_exact, with_sums},
    meeting::{Meeting, meet_in_queries},
};
use super::{SetOperation, bind::restate_operator};

pub fn in_plan(plan: LogicalPlan) -> Result<LogicalPlan> {
    Ok(in_operator(plan, Meeting::Choice, &mut vec![], &mut vec![])?.data)
}

/// `tables` are those that a subquery can see, with the types that they have by now.
/// `sums` gets the operator's columns that are decimals only for a `sum` of fractions, which its `SELECT` has yet to read.
/// `sides` is how those of a union meet, if the operator is one.
fn in_operator(
    operator: LogicalPlan,
    sides: Meeting,
    tables: &mut Vec<DFSchemaRef>,
    sums: &mut Vec<String>,
) -> Result<Transformed<LogicalPlan>> {
    let outer = tables.len();
    let sides_below = match &operator {
        LogicalPlan::SubqueryAlias(it) if SetOperation::with_alias(it.alias.table()).is_some() => Meeting::FromFirst,
        _ => Meeting::Choice,
    };
    let below = operator.map_children(|input| in_operator(input, sides_below, tables, sums))?;
    let below = below.transform_data(|operator| {
        operator.map_subqueries(|subquery| in_operator(subquery, Meeting::Choice, tables, &mut vec![]))
    })?;
    let operator = in_own_expressions(below, sides, tables, sums)?;
    if let LogicalPlan::Projection(_) | LogicalPlan::Distinct(Distinct::On(_)) = operator.data {
        sums.clear();
    }
    if let LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) = operator.data {
        tables.truncate(outer);
    }
    if let LogicalPlan::SubqueryAlias(_) | LogicalPlan::TableScan(_) = operator.data {
        tables.push(operator.data.schema().clone());
    }
    Ok(operator)
}

#[inline(never)] // Its frame would be on the stack once for each level of the plan.
fn in_own_expressions(
    below: Transformed<LogicalPlan>,
    sides: Meeting,
    tables: &[DFSchemaRef],
    sums: &mut Vec<String>,
) -> Result<Transformed<LogicalPlan>> {
    let own_sums = RefCell::new(vec![]);
    let own = restate_operator(below.data, &|expr, schema| {
        let mut written = with_sums(with_outer_types(expr.clone(), tables)?, sums)?;
        if let Some(terms) = summed(&mut written)
            && make_terms_exact(terms, schema)?
        {
            own_sums.borrow_mut().push(expr.qualified_name().1);
        }
        let typed = in_expression(written, schema)?;
        let has_changed = typed != expr;
        Ok(Transformed::new_transformed(typed, has_changed))
    })?;
    sums.extend(own_sums.into_inner());
    let has_changed = below.transformed || own.transformed || matches!(own.data, LogicalPlan::Union(_));
    let operator = match own.data {
        LogicalPlan::Union(union) => in_union(union, sides)?,
        LogicalPlan::Values(rows) if has_changed => LogicalPlanBuilder::values(rows.values)?.build()?,
        other if has_changed => other.recompute_schema()?,
        other => other,
    };
    Ok(Transformed::new_transformed(operator, has_changed))
}

/// The argument, if it is a call of `sum`, or of another aggregate that is exact for decimals.
fn summed(expr: &mut Expr) -> Option<&mut Expr> {
    let is_exact = |name: &str| matches!(name, "sum" | "min" | "max");
    match expr {
        Expr::Alias(it) => summed(&mut it.expr),
        Expr::AggregateFunction(call) if is_exact(call.func.name()) => call.params.args.first_mut(),
        Expr::WindowFunction(call) if is_exact(call.fun.name()) => call.params.args.first_mut(),
        _ => None,
    }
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

fn in_union(mut union: Union, sides: Meeting) -> Result<LogicalPlan> {
    for column in 0..union.schema.fields().len() {
        meet_in_queries(None, &mut union.inputs, column, sides)?;
    }
    items::union(union.inputs)
}
