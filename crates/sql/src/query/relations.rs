//! Corrects what DataFusion's planner believes of the tables in a `FROM`.
//!
//! It derives functional dependencies, some of which are false, and then adds the "dependent" columns to a `GROUP BY`
//! and takes a window's order to have no ties. So it is told of none.
//!
//! It also copies a column's type into each reference from a subquery, before coercion has given that column its type:
//! until then, a union has the types of its first side. So a table that subqueries refer to gets its final types here.

use std::{collections::HashSet, sync::Arc};

use datafusion_common::{DFSchema, Result, TableReference};
use datafusion_expr::{
    LogicalPlan, SubqueryAlias,
    planner::{PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning},
};
use datafusion_optimizer::analyzer::{AnalyzerRule, type_coercion::TypeCoercion};
use datafusion_sql::sqlparser::ast::TableFactor;

use super::functions::REGISTRY;

#[derive(Debug)]
pub struct Relations {
    /// See [`super::names::Resolved::correlated`].
    pub correlated: HashSet<String>,
}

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
        // An error of coercion is reported later, with its place.
        let coerced = (self.correlated.contains(&alias.name.value))
            .then(|| TypeCoercion::new().analyze(plan.clone(), &REGISTRY.options).ok())
            .flatten();
        if coerced.is_some() || !plan.schema().functional_dependencies().is_empty() {
            let name = TableReference::bare(&*alias.name.value);
            let schema = DFSchema::try_from_qualified_schema(
                name.clone(),
                coerced.as_ref().unwrap_or(&plan).schema().as_arrow(),
            )?;
            let mut corrected = SubqueryAlias::try_new(Arc::new(plan), name)?;
            corrected.schema = Arc::new(schema);
            plan = LogicalPlan::SubqueryAlias(corrected);
        }
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, Some(alias)))))
    }
}
