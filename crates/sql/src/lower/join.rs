//! Joins, and `INTERSECT` and `EXCEPT`, which DataFusion plans as joins.

use std::sync::Arc;

use baton_plan::{Expr, JoinKind, ScopeColumn};
use datafusion_common::{DFSchema, NullEquality};
use datafusion_expr::{self as df, Distinct, JoinConstraint, JoinType, LogicalPlan, Operator};

use super::{
    Lowered, Lowering, Result, Scope, Site,
    interval::{comparable, refuse_as_key},
};
use crate::{
    algebra::{Column, Rel, expr::*},
    sql_error::SqlError,
};

impl Lowering<'_> {
    pub(super) fn join(&mut self, join: &df::Join) -> Result<Lowered> {
        let left = self.relation(&join.left)?;
        let mut visible = left.scope.clone();
        if !is_lateral(&join.right) {
            // Only a rule in `unnest(rules_hit(..))` sees the left side without DataFusion's knowing.
            (visible.schema, visible.columns) = (Arc::new(DFSchema::empty()), vec![]);
        }
        let right = self.nested(&join.right, visible)?;
        let mut keys = vec![];
        for (left_key, right_key) in &join.on {
            keys.push((stored(self.site(&left).expr(left_key)?), stored(self.site(&right).expr(right_key)?)));
        }
        if join.null_equality == NullEquality::NullEqualsNull {
            keys.iter().try_for_each(|(key, _)| refuse_as_key(&key.data_type, "INTERSECT or EXCEPT"))?;
            return Ok(set_operation(join, left, right, keys));
        }
        let both = Scope {
            schema: Arc::new(left.scope.schema.join(&right.scope.schema)?),
            columns: [&left.scope.columns[..], &right.scope.columns].concat(),
            from: Some([&left, &right].iter().flat_map(|side| side.scope.from.as_deref()).flatten().cloned().collect()),
        };
        let equal = |(left, right): (Expr, Expr)| test(comparable(left), Operator::Eq, comparable(right));
        let on = keys.iter().cloned().map(equal).collect();
        let (kind, first, second) = match join.join_type {
            JoinType::Inner => (JoinKind::Inner, left, right),
            JoinType::Left => (JoinKind::Left, left, right),
            JoinType::Right => (JoinKind::Right, left, right),
            JoinType::Full => (JoinKind::Full, left, right),
            JoinType::LeftSemi => (JoinKind::Semi, left, right),
            JoinType::LeftAnti => (JoinKind::Anti, left, right),
            JoinType::RightSemi => (JoinKind::Semi, right, left),
            JoinType::RightAnti => (JoinKind::Anti, right, left),
            JoinType::LeftMark | JoinType::RightMark => return Err(SqlError::unsupported("a mark join")),
        };
        let rel = self.join_on(first.rel, second.rel, kind, on, join.filter.as_ref(), &both)?;
        let scope = if matches!(kind, JoinKind::Semi | JoinKind::Anti) { first.scope } else { both };
        let mut joined = Lowered { rel, scope: Scope { schema: join.schema.clone(), ..scope }, order: vec![] };
        if join.join_constraint == JoinConstraint::Using && !matches!(kind, JoinKind::Semi | JoinKind::Anti) {
            keys.into_iter().for_each(|(left, right)| joined.merge_using(kind, left, right));
        }
        Ok(joined)
    }

    fn join_on(
        &mut self,
        left: Rel,
        right: Rel,
        kind: JoinKind,
        mut on: Vec<Expr>,
        condition: Option<&df::Expr>,
        scope: &Scope,
    ) -> Result<Rel> {
        if kind == JoinKind::Inner {
            let rel = left.lateral_join(right, kind, on, None);
            return Site { lowering: self, scope, rel, left: None, guards: vec![] }.filter(condition.as_slice());
        }
        // A subquery that names both sides makes the second depend on the first, so the kept side goes first.
        let (first, second) = if kind == JoinKind::Right { (right, left) } else { (left, right) };
        let mut site = Site { lowering: self, scope, rel: second, left: Some(first), guards: vec![] };
        if let Some(condition) = condition {
            on.extend(conjuncts(site.condition(condition)?));
        }
        let (first, second) = (site.left.expect("it was set above"), site.rel);
        match (kind, second.depends_on(&first)) {
            (JoinKind::Full, true) => Err(SqlError::unsupported("a subquery that names both sides of a FULL JOIN")),
            (JoinKind::Right, true) => Ok(first.lateral_join(second, JoinKind::Left, on, None)),
            (JoinKind::Right, false) => Ok(second.join(first, kind, on, None)),
            _ => Ok(first.lateral_join(second, kind, on, None)),
        }
    }
}

impl Lowered {
    /// A `USING` column without a table's name is that of whichever side has a row. DataFusion picks one side, so
    /// both of its columns get that value. [`crate::query::SIDE`] marks the references that mean one side.
    fn merge_using(&mut self, kind: JoinKind, left: Expr, right: Expr) {
        let ids = [columns_of(&left), columns_of(&right)].concat();
        let Some(position) = self.scope.columns.iter().position(|column| ids.contains(&column.id)) else { return };
        let name = self.scope.schema.field(position).name().clone();
        let value = match kind {
            JoinKind::Full => coalesce(left, right),
            JoinKind::Right => right,
            _ => left,
        };
        let (rel, merged) = self.rel.clone().compute([(name.as_str(), value)]);
        self.rel = rel;
        for (column, field) in self.scope.columns.iter_mut().zip(self.scope.schema.fields()) {
            if ids.contains(&column.id) && *field.name() == name {
                *column = merged[0].clone();
            }
        }
        let from = self.scope.from.as_deref().unwrap_or_default().iter();
        let others = from.filter(|(column, _)| column.table.is_some() || column.name != name).cloned();
        let unqualified = ScopeColumn::new(None, name.clone(), merged[0].data_type.clone());
        self.scope.from = Some(others.chain([(unqualified, merged[0].clone())]).collect());
    }
}

fn is_lateral(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => is_lateral(&alias.input),
        other => matches!(other, LogicalPlan::Subquery(_)),
    }
}

/// With `ALL`, the nth copy of a row is matched with the nth on the other side. DataFusion's plan ignores the counts.
fn set_operation(join: &df::Join, left: Lowered, right: Lowered, mut keys: Vec<(Expr, Expr)>) -> Lowered {
    let mut unaliased = &*join.left;
    while let LogicalPlan::SubqueryAlias(alias) = unaliased {
        unaliased = &alias.input;
    }
    let (mut left_rel, mut right_rel) = (left.rel, right.rel);
    if !matches!(unaliased, LogicalPlan::Distinct(Distinct::All(_))) {
        let (left_keys, right_keys) = keys.iter().cloned().unzip();
        let (left_copy, right_copy): (Column, Column);
        (left_rel, left_copy) = left_rel.numbered(left_keys, vec![]);
        (right_rel, right_copy) = right_rel.numbered(right_keys, vec![]);
        keys.push((left_copy.expr(), right_copy.expr()));
    }
    let kind = if join.join_type == JoinType::LeftSemi { JoinKind::Semi } else { JoinKind::Anti };
    let on = keys.into_iter().map(|(left, right)| test(left, Operator::IsNotDistinctFrom, right)).collect();
    Lowered::table(left_rel.join(right_rel, kind, on, None), join.schema.clone(), left.scope.columns)
}
