//! Puts in a fixed order the columns that DataFusion adds to a plan in the order of a hash set.
//!
//! That order differs from one process to the next. Every worker plans for itself, and all must come to the same plan.

use std::sync::Arc;

use datafusion_common::{
    Result,
    tree_node::{Transformed, TreeNode},
};
use datafusion_expr::{LogicalPlan, Projection};

pub fn steady(plan: LogicalPlan) -> Result<LogicalPlan> {
    let rewrite = |plan: LogicalPlan| match &plan {
        // The columns that an `ORDER BY` names, and the select list does not.
        LogicalPlan::Projection(selected) if matches!(*selected.input, LogicalPlan::Sort(_)) => {
            let count = selected.expr.len();
            plan.map_children(|sort| sort_columns(sort, count))
        }
        // The columns that are taken through the `unnest` in a `GROUP BY`.
        LogicalPlan::Aggregate(_) => plan.map_children(sort_below_unnests),
        _ => Ok(Transformed::no(plan)),
    };
    Ok(plan.transform_up_with_subqueries(rewrite)?.data)
}

fn sort_below_unnests(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if !matches!(plan, LogicalPlan::Unnest(_)) {
        return Ok(Transformed::no(plan));
    }
    let plan = plan.map_children(|projection| projection.map_children(sort_below_unnests))?;
    sort_columns(plan.data, 0)
}

/// Sorts the columns of the topmost projection by name, but for the first so many.
fn sort_columns(plan: LogicalPlan, fixed: usize) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Projection(projection) = &plan else {
        return plan.map_children(|input| sort_columns(input, fixed))?.map_data(LogicalPlan::recompute_schema);
    };
    let mut exprs = projection.expr.clone();
    exprs.get_mut(fixed..).unwrap_or_default().sort_by_cached_key(|expr| expr.schema_name().to_string());
    Ok(Transformed::yes(LogicalPlan::Projection(Projection::try_new(exprs, Arc::clone(&projection.input))?)))
}
