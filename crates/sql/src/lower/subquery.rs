//! Subqueries in expressions, and `WHERE`, in which `IN` and `EXISTS` become semi and anti joins.

use std::convert::identity;

use baton_plan::{Expr, JoinKind};
use datafusion_common::tree_node::TreeNode;
use datafusion_expr::{
    self as df, Operator,
    expr::{InSubquery, SetComparison, SetQuantifier, in_subquery_tuple_values},
    utils::split_conjunction,
};

use super::{Lowered, Result, Site, interval::comparable};
use crate::{
    algebra::{
        Op, Rel,
        expr::*,
        instants::{unwidened, without_widening},
    },
    sql_error::SqlError,
};

impl Site<'_, '_> {
    /// The rows of which all `conditions` are true.
    pub(super) fn filter(self, conditions: &[&df::Expr]) -> Result<Rel> {
        self.filter_with(conditions, identity)
    }

    /// The same, where `restate` is applied to each conjunct that has no subquery.
    pub(super) fn filter_with(mut self, conditions: &[&df::Expr], restate: impl Fn(Expr) -> Expr) -> Result<Rel> {
        // What needs no subquery goes first, so that it can still sink into the joins below. What can fail stays behind
        // a subquery, which may be its guard, unless it may be a key.
        let (mut first, mut later) = (vec![], vec![]);
        for written in conditions.iter().flat_map(|condition| split_conjunction(condition)) {
            match if has_subquery(written) { None } else { Some(self.condition(written)?) } {
                Some(plain) if later.is_empty() || !plain.can_fail() || equates_columns(&plain) => {
                    first.extend(conjuncts(plain).into_iter().map(&restate))
                }
                _ => later.push(written),
            }
        }
        self.rel = self.rel.filter(first);
        for written in later {
            self.rel = match self.membership(written, JoinKind::Semi)? {
                Some((kind, subquery, on)) => self.rel.lateral_join(subquery, kind, on, None),
                None => {
                    let condition = self.condition(written)?;
                    self.rel.filter(conjuncts(condition))
                }
            };
        }
        Ok(self.rel)
    }

    /// The semi or anti join that `conjunct` stands for, if any. `NOT IN` is none, because of its NULLs.
    fn membership(&mut self, conjunct: &df::Expr, kind: JoinKind) -> Result<Option<(JoinKind, Rel, Vec<Expr>)>> {
        let opposite = if kind == JoinKind::Semi { JoinKind::Anti } else { JoinKind::Semi };
        Ok(match conjunct {
            df::Expr::Not(inner) => self.membership(inner, opposite)?,
            df::Expr::Exists(exists) => {
                Some((if exists.negated { opposite } else { kind }, self.subquery(&exists.subquery)?.rel, vec![]))
            }
            df::Expr::InSubquery(within) if within.negated == (kind == JoinKind::Anti) => {
                let (pairs, subquery) = self.operands(within)?;
                Some((JoinKind::Semi, subquery, equalities(pairs)))
            }
            _ => None,
        })
    }

    pub(super) fn exists(&mut self, subquery: &df::Subquery) -> Result<Expr> {
        let subquery = self.subquery(subquery)?.rel;
        Ok(self.attach(&subquery, &[], |outer| outer.exists(subquery.clone(), vec![])))
    }

    pub(super) fn scalar_subquery(&mut self, subquery: &df::Subquery) -> Result<Expr> {
        let Lowered { rel, scope, .. } = self.subquery(subquery)?;
        let column = scope.columns.first().ok_or_else(|| SqlError::unsupported("a subquery without columns"))?;
        let value = self.attach(&rel, &[], |outer| outer.scalar(rel.clone(), column));
        Ok(cast(value, &scope.value(0).data_type))
    }

    pub(super) fn in_subquery(&mut self, within: &InSubquery) -> Result<Expr> {
        let (pairs, rel) = self.operands(within)?;
        let values: Vec<_> = pairs.iter().map(|(value, _)| value.clone()).collect();
        Ok(self.attach(&rel, &values, |outer| match &pairs[..] {
            [(value, item)] => outer.any(value.clone(), Operator::Eq, rel.clone(), item.clone()),
            _ => outer.any_row(rel.clone(), equalities(pairs.clone())),
        }))
    }

    /// `x < ALL (..)` is `NOT (x >= ANY (..))`.
    pub(super) fn set_comparison(&mut self, comparison: &SetComparison) -> Result<Expr> {
        use Operator::*;
        let is_all = comparison.quantifier == SetQuantifier::All;
        let operator = if is_all { comparison.op.negate() } else { Some(comparison.op) };
        let Some(operator @ (Eq | NotEq | Lt | LtEq | Gt | GtEq)) = operator else {
            return Err(SqlError::unsupported(&format!("`{}` with ANY or ALL", comparison.op)));
        };
        let (mut pairs, rel) = self.compared(std::slice::from_ref(&comparison.expr), &comparison.subquery)?;
        let (value, item) = pairs.remove(0);
        let values = [value.clone()];
        let any = self.attach(&rel, &values, |outer| outer.any(value, operator, rel.clone(), item));
        Ok(if is_all { not(any) } else { any })
    }

    fn subquery(&mut self, subquery: &df::Subquery) -> Result<Lowered> {
        self.lowering.nested(&subquery.subquery, self.scope.clone())
    }

    fn operands(&mut self, within: &InSubquery) -> Result<(Vec<(Expr, Expr)>, Rel)> {
        let tuple = in_subquery_tuple_values(&within.expr, &within.subquery.subquery)?;
        self.compared(tuple.as_deref().unwrap_or(std::slice::from_ref(&*within.expr)), &within.subquery)
    }

    /// Each value with the subquery's item that it is compared with, and the subquery. The join computes a value for
    /// every row, so it takes its guards along.
    fn compared(&mut self, written: &[df::Expr], subquery: &df::Subquery) -> Result<(Vec<(Expr, Expr)>, Rel)> {
        let values = self.exprs(written)?;
        let Lowered { rel, scope, .. } = self.subquery(subquery)?;
        let pair = |(value, item): (Expr, Expr)| {
            let item = widening(&rel, &item).unwrap_or(item);
            let (value, item) = without_widening(comparable(stored(value)), comparable(stored(item)));
            (behind_guards(&self.guards, value), item)
        };
        Ok((values.into_iter().zip(scope.values()).map(pair).collect(), rel))
    }

    /// An expression that is reached only where `guard` is true.
    pub(super) fn guarded(&mut self, expr: &df::Expr, guard: impl FnOnce() -> Expr) -> Result<Expr> {
        if !has_subquery(expr) {
            return self.expr(expr);
        }
        self.guards.push(guard());
        let lowered = self.expr(expr);
        self.guards.pop();
        lowered
    }

    /// Joins a subquery to the rows that it, and the `values` it is compared with, depend on.
    fn attach(&mut self, subquery: &Rel, values: &[Expr], join: impl FnOnce(Rel) -> (Rel, Expr)) -> Expr {
        let needs = |side: &Rel| subquery.depends_on(side) || values.iter().any(|value| side.feeds(value));
        let side = match &mut self.left {
            Some(left) if needs(left) && !needs(&self.rel) => left,
            _ => &mut self.rel,
        };
        let (joined, value) = join(side.clone());
        *side = joined;
        value
    }
}

/// The cast to a finer unit of time that has made a subquery's `item`, if one has.
fn widening(subquery: &Rel, item: &Expr) -> Option<Expr> {
    let Op::Extend(_, computed) = &subquery.op else { return None };
    let (_, value) = computed.iter().find(|(column, _)| Some(column.id) == item.as_column())?;
    unwidened(value).map(|_| value.clone())
}

fn equalities(pairs: Vec<(Expr, Expr)>) -> Vec<Expr> {
    pairs.into_iter().map(|(value, item)| test(value, Operator::Eq, item)).collect()
}

/// Whether a value comes from subqueries, and names no column beside them.
pub(super) fn is_of_subqueries(expr: &df::Expr) -> bool {
    let is_column = |part: &df::Expr| Ok(matches!(part, df::Expr::Column(_) | df::Expr::OuterReferenceColumn(..)));
    has_subquery(expr) && !expr.exists(is_column).unwrap_or(true)
}

fn has_subquery(expr: &df::Expr) -> bool {
    use df::Expr::*;
    let is_subquery =
        |part: &df::Expr| Ok(matches!(part, Exists(_) | InSubquery(_) | SetComparison(_) | ScalarSubquery(_)));
    expr.exists(is_subquery).unwrap_or(true)
}
