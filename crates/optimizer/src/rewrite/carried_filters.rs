//! Tests a condition on a carried table only for the rows that a join looks up in it.
//!
//! A carried table keeps the index on its key from version to version. A filter below the join would have all its rows
//! read, and the rest indexed or looked up anew, to find a few.

use baton_plan::{Expr, JoinKind, NodeId, Relation, Sizing, Strategy, both};

use super::rebuild_sized;
use crate::analysis::Facts;

/// The table has at least so many rows for each one that is looked up.
const LEAST_RATIO: f64 = 2.0;

/// Makes such a filter a condition of the join. Nothing in either can fail, so no error is lost or added.
pub(crate) fn look_up_carried_rows(facts: Facts, sizing: Sizing) -> Facts {
    let is_forced = matches!(sizing.strategy, Strategy::Random(seed) if seed % 2 == 1);
    let sides = Vec::from_iter((0..facts.graph().nodes.len()).map(|node| filtered_side(&facts, node, is_forced)));
    if sizing.tracks_errors || sides.iter().all(Option::is_none) {
        return facts;
    }
    rebuild_sized(facts, "carried", |graph, old, mut node| {
        if let (Some(side), Relation::Join(left, right, join)) = (sides[old], &mut node.relation) {
            let (offset, input) = if side == 0 { (0, left) } else { (graph.width(*left), right) };
            let Relation::Filter(table, condition) = &graph.nodes[*input].relation else {
                unreachable!("it was found")
            };
            let condition = condition.renumbered(|column| column + offset);
            join.condition = join.condition.take().into_iter().chain([condition]).reduce(both);
            *input = *table;
        }
        graph.add(node)
    })
}

/// The side of a join that is a filter of a carried table, if few rows are looked up by the table's key.
fn filtered_side(facts: &Facts, node: NodeId, is_forced: bool) -> Option<usize> {
    let graph = facts.graph();
    let Relation::Join(left, right, join) = &graph.nodes[node].relation else { return None };
    let sides = match join.kind {
        JoinKind::Inner => 0..2,
        JoinKind::Right => 0..1,
        JoinKind::Left | JoinKind::Semi | JoinKind::Anti => 1..2,
        JoinKind::Full | JoinKind::Mark => return None,
    };
    let (inputs, rows) = ([*left, *right], |node: NodeId| facts.estimates[node].rows);
    sides.filter(|_| !join.condition.as_ref().is_some_and(Expr::can_fail)).find(|&side| {
        let Relation::Filter(table, condition) = &graph.nodes[inputs[side]].relation else { return false };
        let Relation::Carried(carried) = graph.nodes[*table].relation else { return false };
        let key = join.keys.iter().map(|(left, right)| [left, right][side].as_column());
        key.eq(graph.carried[carried].key.iter().copied().map(Some))
            && !condition.can_fail()
            && !baton_plan::columns_of([condition]).is_empty()
            && (is_forced || rows(inputs[1 - side]) * LEAST_RATIO <= rows(*table))
    })
}
