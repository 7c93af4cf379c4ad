//! How little the plans of a workflow need to know of where its inputs' values lie.
//!
//! What a plan is made from goes to the catalog, and a column's range says something about its rows. So an end of a range
//! is kept only if the workflow's text has a constant near it, and gives about as much away itself.

use std::collections::BTreeMap;

use baton_plan::{Expr, ExprKind, Graph, Input, Join, Relation, Scope};
use datafusion_expr::Operator::{Gt, GtEq, Lt, LtEq};

use super::{
    Facts,
    selectivity::{in_steps_of, uncast},
};

impl Facts {
    /// See [`crate::needed_ranges`].
    pub fn needed_ranges(&self) -> Vec<Vec<Option<(i64, i64)>>> {
        let constants = self.compared_constants();
        let needed = |(position, input): (usize, &Input)| {
            let columns = input.ranges.iter().enumerate();
            columns.map(|(column, range)| Some(widened((*range)?, constants.get(&(position, column))?))).collect()
        };
        self.graph().inputs.iter().enumerate().map(needed).collect()
    }

    /// The bounds that conditions ahead of the loop set, by an input and the position of a column.
    fn compared_constants(&self) -> BTreeMap<(usize, usize), Vec<f64>> {
        let mut constants = BTreeMap::<_, Vec<_>>::new();
        let nodes = self.graph().nodes.iter().zip(&self.scoped.scopes);
        for (node, _) in nodes.filter(|(_, scope)| **scope == Scope::Once) {
            let (Relation::Filter(_, condition) | Relation::Join(_, _, Join { condition: Some(condition), .. })) =
                &node.relation
            else {
                continue;
            };
            let sides = node.relation.inputs().into_iter();
            let columns = Vec::from_iter(sides.flat_map(|side| &self.estimates[side].statistics));
            condition.visit(&mut |part| {
                for (value, constant) in inequality(part).into_iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
                    if let Some(bound) = in_steps_of(value, constant)
                        && let Some(statistics) = uncast(value).as_column().and_then(|column| *columns[column])
                    {
                        constants.entry(statistics.source).or_default().push(bound);
                    }
                }
            });
        }
        constants
    }
}

/// Whether any range may be needed. This is much quicker than to find out which.
pub(crate) fn may_need_ranges(graph: &Graph) -> bool {
    let mut exprs = graph.nodes.iter().flat_map(|node| node.relation.exprs());
    graph.inputs.iter().flat_map(|input| &input.ranges).any(Option::is_some)
        && exprs.any(|expr| expr.any(&|part| inequality(part).is_some()))
}

fn inequality(expr: &Expr) -> Option<(&Expr, &Expr)> {
    let ExprKind::Binary(Lt | LtEq | Gt | GtEq, a, b) = &expr.kind else { return None };
    Some((a, b))
}

/// An end that has no constant in its half of the range moves out to the next constant, or as far as it can. Only a
/// condition that keeps most rows can tell the difference, and it is then taken to keep all. Any other end is
/// put at a round distance from its constant, so that it has none of the extreme's digits.
fn widened((low, high): (i64, i64), constants: &[f64]) -> (i64, i64) {
    let middle = f64::midpoint(low as f64, high as f64);
    let below = constants.iter().filter(|it| **it <= middle).map(|it| it.floor() as i64).max();
    let above = constants.iter().filter(|it| **it >= middle).map(|it| it.ceil() as i64).min();
    (
        below.map_or(i64::MIN, |it| it.saturating_sub_unsigned(rounded_up(it.abs_diff(it.min(low))))),
        above.map_or(i64::MAX, |it| it.saturating_add_unsigned(rounded_up(it.abs_diff(it.max(high))))),
    )
}

/// To two binary digits.
fn rounded_up(distance: u64) -> u64 {
    let step = 1 << distance.max(2).ilog2().saturating_sub(1);
    distance.checked_next_multiple_of(step).unwrap_or(u64::MAX)
}

#[test]
fn an_end_is_kept_only_for_a_constant_in_its_half() {
    let range = (1000, 2000);
    assert_eq!(widened(range, &[0.0]), (0, i64::MAX));
    assert_eq!(widened(range, &[0.0, 10.0, 5000.0, 9000.0]), (10, 5000));
    assert_eq!(widened(range, &[0.0, 1100.0]), (1100 - 128, i64::MAX));
    assert_eq!(widened(range, &[1900.0]), (i64::MIN, 1900 + 128));
    assert_eq!(widened(range, &[1100.0, 1850.0]), (1100 - 128, 1850 + 192));
}
