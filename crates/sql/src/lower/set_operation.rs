//! `INTERSECT` and `EXCEPT`, which are a semi and an anti join.

use baton_plan::JoinKind;
use baton_types::in_plan;
use datafusion_expr::{self as df, LogicalPlan, Operator};

use super::{Lowered, Lowering, Result, interval::refuse_as_key};
use crate::{
    algebra::{Column, Rel, expr::*},
    query::SetOperation,
    sql_error::SqlError,
    types::storable,
};

impl Lowering<'_> {
    /// `alias` stands over a union of the two sides.
    pub(super) fn set_operation(&mut self, operation: SetOperation, alias: &df::SubqueryAlias) -> Result<Lowered> {
        let LogicalPlan::Union(df::Union { inputs, .. }) = &*alias.input else {
            return Err(SqlError::unsupported("this INTERSECT or EXCEPT"));
        };
        let (mut left, mut columns) = self.side(&inputs[0], alias)?;
        let (mut right, mut right_keys) = self.side(&inputs[1], alias)?;
        columns.iter().try_for_each(|column| refuse_as_key(&column.data_type, "INTERSECT or EXCEPT"))?;
        let mut left_keys = columns.clone();
        if operation.is_all {
            // The nth copy of a row is matched with the nth on the other side.
            (left, right) = (number_copies(left, &mut left_keys), number_copies(right, &mut right_keys));
        } else {
            left = left.distinct(&columns);
            (columns, left_keys) = (left.columns.clone(), left.columns.clone());
        }
        let kind = if operation.is_intersect { JoinKind::Semi } else { JoinKind::Anti };
        let same = |(left, right): (&Column, &Column)| test(left.expr(), Operator::IsNotDistinctFrom, right.expr());
        let on = left_keys.iter().zip(&right_keys).map(same).collect();
        Ok(Lowered::table(left.join(right, kind, on, None), alias.schema.clone(), columns))
    }

    /// The rows of one side, and its columns in the common types.
    fn side(&mut self, plan: &LogicalPlan, alias: &df::SubqueryAlias) -> Result<(Rel, Vec<Column>)> {
        let Lowered { rel, scope, .. } = self.relation(plan)?;
        let values = alias.schema.fields().iter().zip(scope.values());
        Ok(rel.compute(
            values.map(|(field, value)| (&**field.name(), cast(value, &storable(&in_plan(field.data_type()))))),
        ))
    }
}

/// Adds to `keys` a column that numbers the copies of each row. Copies can differ in the sign of a zero.
fn number_copies(rel: Rel, keys: &mut Vec<Column>) -> Rel {
    let may_differ = |key: &&Column| key.data_type.is_floating() || key.data_type.is_nested();
    let order = keys.iter().filter(may_differ).map(|key| ascending(key.expr())).collect();
    let (numbered, copy) = rel.numbered(keys.iter().map(Column::expr).collect(), order, 0);
    keys.push(copy);
    numbered
}
