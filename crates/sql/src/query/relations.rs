//! Hides from DataFusion's planner the functional dependencies of the tables in a `FROM`.
//!
//! Some of those that it derives are false. It would add the "dependent" columns to a `GROUP BY`, and take a window's
//! order to have no ties.

use std::sync::Arc;

use datafusion_common::{DFSchema, Result, TableReference};
use datafusion_expr::{
    LogicalPlan, SubqueryAlias,
    planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning},
};
use datafusion_sql::sqlparser::ast::TableFactor;

#[derive(Debug)]
pub struct Relations;

impl RelationPlanner for Relations {
    fn plan_relation(
        &self,
        mut table: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        use TableFactor::{Derived, Table, UNNEST};
        // Every table has an alias. Without it, the table comes back here and is left to DataFusion.
        let alias = match &mut table {
            Table { alias, .. } | Derived { alias, .. } | UNNEST { alias, .. } => alias.take(),
            _ => None,
        };
        let Some(alias) = alias else { return Ok(RelationPlanning::Original(Box::new(table))) };
        let mut plan = context.plan(table)?;
        if !plan.schema().functional_dependencies().is_empty() {
            let name = TableReference::bare(&*alias.name.value);
            let schema = DFSchema::try_from_qualified_schema(name.clone(), plan.schema().as_arrow())?;
            let mut corrected = SubqueryAlias::try_new(Arc::new(plan), name)?;
            corrected.schema = Arc::new(schema);
            plan = LogicalPlan::SubqueryAlias(corrected);
        }
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, Some(alias)))))
    }
}
