//! Places conditions in and below joins, and orders comma joins so that each has a key if it can.
//!
//! What becomes of an error in a key depends on the order of the joins. So they stay as written until they are emitted,
//! when it is known which columns may hold errors.
//!
//! A conjunct that can fail stays behind those written before it, which may be its guards. That changes no outcome,
//! but spares the run a second plan. The planner may still move it below a join.

use baton_plan::{Expr, ExprKind, JoinKind};
use datafusion_expr::Operator;

use super::{
    Column, Op, Rel,
    expr::{columns_of, equates_columns, varies},
};

/// An equality between the two sides of a join.
pub struct Key<'a> {
    pub left: &'a Expr,
    pub right: &'a Expr,
    pub nulls_match: bool,
}

impl<'a> Key<'a> {
    pub fn of(conjunct: &'a Expr, left: &Rel, right: &Rel) -> Option<Self> {
        let ExprKind::Binary(operator @ (Operator::Eq | Operator::IsNotDistinctFrom), a, b) = &conjunct.kind else {
            return None;
        };
        let is_of = |side: &Rel, value: &Expr| side.feeds(value) && side.covers(value);
        let nulls_match = *operator == Operator::IsNotDistinctFrom;
        [(a, b), (b, a)]
            .into_iter()
            .find(|(a, b)| a.data_type == b.data_type && is_of(left, a) && is_of(right, b))
            .map(|(left, right)| Self { left, right, nulls_match })
    }
}

impl Rel {
    /// The rows of which every conjunct is true.
    pub fn filter(self, mut conjuncts: Vec<Expr>) -> Rel {
        if conjuncts.is_empty() {
            return self;
        }
        let below = match self.op.clone() {
            Op::Join { kind: JoinKind::Inner, .. } => {
                // A correlated conjunct stays on top, where it can be lifted out of the subquery.
                let own = take_in_order(&mut conjuncts, |conjunct| self.covers(conjunct), |_| false);
                let (tables, on) = self.inner_join_parts();
                let last = tables.len() - 1;
                join_all(tables, on.into_iter().chain(own.into_iter().map(|conjunct| (conjunct, last))).collect())
            }
            Op::Join { left, right, kind: JoinKind::Right, on, mark, is_subquery } => {
                let right = right.absorb(&mut conjuncts);
                Rel::new(Op::Join { left, right, kind: JoinKind::Right, on, mark, is_subquery })
            }
            Op::Join { left, right, kind, on, mark, is_subquery } if kind != JoinKind::Full => {
                Rel::new(Op::Join { left: left.absorb(&mut conjuncts), right, kind, on, mark, is_subquery })
            }
            _ => self,
        };
        if conjuncts.is_empty() { below } else { Rel::new(Op::Filter(below, conjuncts)) }
    }

    /// A join with a right side that does not depend on this one. `mark` goes with [`JoinKind::Mark`].
    pub fn join(self, mut right: Rel, kind: JoinKind, mut on: Vec<Expr>, mark: Option<Column>) -> Rel {
        let mut left = self;
        match kind {
            JoinKind::Inner => {
                return Rel::new(Op::Join { left, right, kind, on: vec![], mark, is_subquery: false }).filter(on);
            }
            JoinKind::Full => {}
            JoinKind::Right => left = left.absorb(&mut on),
            JoinKind::Left | JoinKind::Semi | JoinKind::Anti | JoinKind::Mark => right = right.absorb(&mut on),
        }
        Rel::new(Op::Join { left, right, kind, on, mark, is_subquery: false })
    }

    /// The left join that gives each row the results of its subquery.
    pub fn subquery_join(self, right: Rel, on: Vec<Expr>) -> Rel {
        Rel::new(Op::Join { left: self, right, kind: JoinKind::Left, on, mark: None, is_subquery: true })
    }

    pub fn cross_join(self, right: Rel) -> Rel {
        self.join(right, JoinKind::Inner, vec![], None)
    }

    /// Applies those conjuncts that need only this table. One that varies stays above the join, so that the join
    /// may still be done once for all iterations. So does one without a column, which must also meet the other side's rows
    /// with an error for a key. But one that may be a key of this table's own joins always goes to them.
    fn absorb(self, conjuncts: &mut Vec<Expr>) -> Rel {
        let may_be_key = |it: &Expr| matches!(self.op, Op::Join { .. }) && equates_columns(it);
        let sinks = |it: &Expr| self.feeds(it) && self.covers(it) && (may_be_key(it) || !it.can_fail() && !varies(it));
        let own = conjuncts.extract_if(.., |it| sinks(it)).collect();
        self.filter(own)
    }

    /// The same rows as one table, among whose joins no later condition becomes a key.
    pub fn sealed(self) -> Rel {
        if matches!(self.op, Op::Join { .. }) { Rel::new(Op::Extend(self, vec![])) } else { self }
    }

    /// The tables of a chain of inner joins, and its conjuncts, each with the position of the table that it joins.
    pub(super) fn inner_join_parts(&self) -> (Vec<Rel>, Vec<(Expr, usize)>) {
        let Op::Join { left, right, kind: JoinKind::Inner, on, .. } = &self.op else {
            return (vec![self.clone()], vec![]);
        };
        let (mut tables, mut conjuncts) = left.inner_join_parts();
        conjuncts.extend(on.iter().map(|conjunct| (conjunct.clone(), tables.len())));
        tables.push(right.clone());
        (tables, conjuncts)
    }
}

/// The tables as written, except that one without a key to those before it waits for one that has.
pub(super) fn connected_order(tables: &[Rel], conjuncts: &[(Expr, usize)]) -> Vec<usize> {
    let (mut order, mut waiting, mut left) = (vec![0], Vec::from_iter(1..tables.len()), tables[0].clone());
    while !waiting.is_empty() {
        let has_key = |at: &usize| conjuncts.iter().any(|(it, _)| Key::of(it, &left, &tables[*at]).is_some());
        let next = waiting.remove(waiting.iter().position(has_key).unwrap_or(0));
        left = inner_join(left, tables[next].clone(), vec![]);
        order.push(next);
    }
    order
}

/// Joins the tables in this order, and tests each conjunct as early as it can.
///
/// One that names no column stays at its position. A later table's row with an error for a key would not meet it.
pub(super) fn join_all(tables: Vec<Rel>, conjuncts: Vec<(Expr, usize)>) -> Rel {
    let (gates, conjuncts): (Vec<_>, Vec<_>) = conjuncts.into_iter().partition(|(it, _)| columns_of(it).is_empty());
    let mut conjuncts: Vec<Expr> = conjuncts.into_iter().map(|(conjunct, _)| conjunct).collect();
    let mut tables: Vec<Rel> = tables.into_iter().map(|table| table.absorb(&mut conjuncts)).collect();
    let (last, mut left) = (tables.len() - 1, tables.remove(0));
    for (at, right) in (1..).zip(tables) {
        let is_at_hand = |id| left.column(id).or(right.column(id)).is_some();
        let is_ready = |it: &Expr| at == last || columns_of(it).into_iter().all(is_at_hand);
        let on = take_in_order(&mut conjuncts, is_ready, |it| Key::of(it, &left, &right).is_some());
        let gates = gates.iter().filter(|(_, position)| *position == at).map(|(gate, _)| gate.clone());
        left = inner_join(left, right, gates.chain(on).collect());
    }
    left
}

fn inner_join(left: Rel, right: Rel, on: Vec<Expr>) -> Rel {
    Rel::new(Op::Join { left, right, kind: JoinKind::Inner, on, mark: None, is_subquery: false })
}

/// Removes the conjuncts that are ready. One that can fail passes none that stays, unless it is urgent.
fn take_in_order(
    conjuncts: &mut Vec<Expr>,
    is_ready: impl Fn(&Expr) -> bool,
    is_urgent: impl Fn(&Expr) -> bool,
) -> Vec<Expr> {
    let mut some_stay = false;
    let take = |conjunct: &mut Expr| {
        let goes = is_ready(conjunct) && (!some_stay || !conjunct.can_fail() || is_urgent(conjunct));
        some_stay |= !goes;
        goes
    };
    conjuncts.extract_if(.., take).collect()
}
