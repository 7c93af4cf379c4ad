//! Subqueries in expressions, and `WHERE`, in which `IN` and `EXISTS` become semi and anti joins.

use baton_plan::{Expr, JoinKind};
use datafusion_common::tree_node::TreeNode;
use datafusion_expr::{
    self as df, Operator,
    expr::{InSubquery, SetComparison, SetQuantifier, in_subquery_tuple_values},
    utils::split_conjunction,
};

use super::{Lowered, Result, Site, interval::comparable};
use crate::{
    algebra::{Rel, expr::*},
    sql_error::SqlError,
};

impl Site<'_, '_> {
    /// The rows of which all `conditions` are true.
    pub(super) fn filter(mut self, conditions: &[&df::Expr]) -> Result<Rel> {
        // What needs no subquery goes first, so that it can still sink into the joins below. What can fail stays behind
        // a subquery, which may be its guard, unless it may be a key.
        let (mut first, mut later) = (vec![], vec![]);
        for written in conditions.iter().flat_map(|condition| split_conjunction(condition)) {
            match if has_subquery(written) { None } else { Some(self.condition(written)?) } {
                Some(plain) if later.is_empty() || !plain.can_fail() || equates_columns(&plain) => {
                    first.extend(conjuncts(plain))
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
                let (values, subquery) = self.operands(within)?;
                Some((JoinKind::Semi, subquery.rel.clone(), equalities(values, &subquery)))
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
        let (values, subquery) = self.operands(within)?;
        let rel = subquery.rel.clone();
        Ok(self.attach(&subquery.rel, &values, |outer| match &values[..] {
            [value] => outer.any(value.clone(), Operator::Eq, rel, comparable(stored(subquery.scope.value(0)))),
            _ => outer.any_row(rel, equalities(values.clone(), &subquery)),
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
        let value = [self.operand(&comparison.expr)?];
        let Lowered { rel, scope, .. } = self.subquery(&comparison.subquery)?;
        let item = comparable(stored(scope.value(0)));
        let any = self.attach(&rel, &value, |outer| outer.any(value[0].clone(), operator, rel.clone(), item));
        Ok(if is_all { not(any) } else { any })
    }

    fn subquery(&mut self, subquery: &df::Subquery) -> Result<Lowered> {
        self.lowering.nested(&subquery.subquery, self.scope.clone())
    }

    fn operands(&mut self, within: &InSubquery) -> Result<(Vec<Expr>, Lowered)> {
        let tuple = in_subquery_tuple_values(&within.expr, &within.subquery.subquery)?;
        let written = tuple.as_deref().unwrap_or(std::slice::from_ref(&*within.expr));
        let values = written.iter().map(|value| self.operand(value)).collect::<Result<_>>()?;
        Ok((values, self.subquery(&within.subquery)?))
    }

    /// A value that is compared with a subquery. The join computes it for every row, so it takes its guards along.
    fn operand(&mut self, written: &df::Expr) -> Result<Expr> {
        let value = comparable(stored(self.expr(written)?));
        Ok(behind_guards(&self.guards, value))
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

fn equalities(values: Vec<Expr>, subquery: &Lowered) -> Vec<Expr> {
    values
        .into_iter()
        .zip(subquery.scope.values())
        .map(|(value, item)| test(value, Operator::Eq, comparable(item)))
        .collect()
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
