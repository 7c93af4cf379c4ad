//! Chooses the types that DataFusion's coercion would choose otherwise than PostgreSQL and DuckDB do.
//!
//! It runs first, from the inputs up, and writes its choices as casts and typed constants. Coercion does the rest.

mod arithmetic;
mod expression;
mod items;
mod meeting;
mod operand;
mod padding;
mod patterns;
mod planner;
mod subtypes;
mod untyped;

use std::collections::HashMap;

use baton_types::Subtype;
use datafusion_common::{
    DFSchemaRef, Result,
    tree_node::{Transformed, TreeNode},
};
use datafusion_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Union, utils::merge_schema};
pub use operand::item_type;
pub use planner::Operators;
pub use untyped::{UNTYPED, hide_texts};

use self::{
    expression::in_expression,
    meeting::{Meeting, meet_in_queries},
    subtypes::{Columns, Context},
};
use super::bind::restate_operator;

/// The plan and the subtypes of its columns. `read` has those of the tables that it reads.
pub fn in_plan(plan: LogicalPlan, read: &HashMap<String, Vec<Subtype>>) -> Result<(LogicalPlan, Vec<Subtype>)> {
    let (plan, Columns(_, subtypes)) = in_operator(plan, read, &mut vec![])?;
    Ok((plan.data, subtypes))
}

pub fn in_predicate(expr: Expr, schema: &DFSchemaRef, subtypes: Vec<Subtype>) -> Result<Expr> {
    let context = Context { schema, inputs: &[Columns(schema.clone(), subtypes)], tables: &[], subqueries: &[] };
    in_expression(context.spell_out(expr)?, schema)
}

/// `tables` are those that a subquery can see, with the types that they have by now.
fn in_operator(
    operator: LogicalPlan,
    read: &HashMap<String, Vec<Subtype>>,
    tables: &mut Vec<Columns>,
) -> Result<(Transformed<LogicalPlan>, Columns)> {
    let (outer, mut inputs, mut subqueries) = (tables.len(), vec![], vec![]);
    let below = operator.map_children(|input| {
        let (input, columns) = in_operator(input, read, tables)?;
        inputs.push(columns);
        Ok(input)
    })?;
    let in_subquery = |subquery| {
        let (subquery, Columns(_, subtypes)) = in_operator(subquery, read, tables)?;
        if let LogicalPlan::Subquery(it) = &subquery.data {
            subqueries.push((it.subquery.clone(), subtypes));
        }
        Ok(subquery)
    };
    let below = below.transform_data(|operator| operator.map_subqueries(in_subquery))?;
    let schema = &merge_schema(&below.data.inputs());
    let (operator, columns) =
        in_own_expressions(below, read, &Context { schema, inputs: &inputs, tables, subqueries: &subqueries })?;
    if let LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) = operator.data {
        tables.truncate(outer);
    }
    if let LogicalPlan::SubqueryAlias(_) | LogicalPlan::TableScan(_) = operator.data {
        tables.push(columns.clone());
    }
    Ok((operator, columns))
}

#[inline(never)] // Its frame would be on the stack once for each level of the plan.
fn in_own_expressions(
    below: Transformed<LogicalPlan>,
    read: &HashMap<String, Vec<Subtype>>,
    context: &Context,
) -> Result<(Transformed<LogicalPlan>, Columns)> {
    let subtypes = match &below.data {
        LogicalPlan::TableScan(scan) => read.get(scan.table_name.table()).cloned().unwrap_or_default(),
        other => context.of_operator(other)?,
    };
    let own = restate_operator(below.data, &|expr, schema| {
        let typed = in_expression(context.spell_out(with_outer_types(expr.clone(), context.tables)?)?, schema)?;
        let has_changed = typed != expr;
        Ok(Transformed::new_transformed(typed, has_changed))
    })?;
    let makes_chars = matches!(own.data, LogicalPlan::Values(_)) && subtypes.iter().any(|it| it.is_char());
    let has_changed = below.transformed || own.transformed || makes_chars || matches!(own.data, LogicalPlan::Union(_));
    let operator = match own.data {
        LogicalPlan::Union(union) => in_union(union, context.inputs, &subtypes)?,
        LogicalPlan::Values(mut rows) if has_changed => {
            let values = rows.values.iter_mut().flat_map(|row| row.iter_mut().zip(&subtypes));
            values.filter(|(_, subtype)| subtype.is_char()).for_each(|(value, _)| padding::trim(value, context.schema));
            LogicalPlanBuilder::values(rows.values)?.build()?
        }
        other if has_changed => other.recompute_schema()?,
        other => other,
    };
    let columns = Columns::new(operator.schema(), &subtypes);
    Ok((Transformed::new_transformed(operator, has_changed), columns))
}

/// A reference to an outer column has a copy of the type that the column had at first.
fn with_outer_types(expr: Expr, tables: &[Columns]) -> Result<Expr> {
    let correct = |part| match part {
        Expr::OuterReferenceColumn(copy, column)
            if let Some(field) =
                tables.iter().rev().find_map(|Columns(it, _)| Some(it.field(it.maybe_index_of_column(&column)?)))
                && copy.data_type() != field.data_type() =>
        {
            Ok(Transformed::yes(Expr::OuterReferenceColumn(field.clone(), column)))
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(expr.transform_up(correct)?.data)
}

fn in_union(mut union: Union, sides: &[Columns], subtypes: &[Subtype]) -> Result<LogicalPlan> {
    for (column, subtype) in subtypes.iter().enumerate() {
        for (side, Columns(_, own)) in union.inputs.iter_mut().zip(sides) {
            if subtype.is_char() && !own[column].is_char() {
                padding::trim_column(side, column)?;
            }
        }
        meet_in_queries(None, &mut union.inputs, column, Meeting::Choice)?;
    }
    items::union(union.inputs)
}
