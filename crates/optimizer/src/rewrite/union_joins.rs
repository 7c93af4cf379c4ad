//! Takes a join that drops most rows into the branches of a union.
//!
//! The rows of a union meet in a stage of their own. Joined before that, few of them are copied there, and each scan can
//! skip row groups by the join's keys.

use baton_plan::{Graph, JoinKind, Node, NodeId, Relation};

use super::{rebuild, scopes::varying_nodes};
use crate::analysis::estimate_unscoped;

/// So many joins in a row may go into one union.
const MOST_JOINS: usize = 2;
const MOST_BRANCHES: usize = 8;
/// The union must have so many times the rows of the other side, which every branch looks rows up in.
const LEAST_SIZE_RATIO: f64 = 50.0;
const MOST_KEPT_SHARE: f64 = 0.5;

/// Does so before the loop, for unions that nothing else reads.
pub(crate) fn distribute_joins_over_unions(graph: Graph) -> Graph {
    (0..MOST_JOINS).fold(graph, |graph, _| distribute_lowest_joins(graph))
}

fn distribute_lowest_joins(graph: Graph) -> Graph {
    let (readers, varies) = (graph.reader_counts(), varying_nodes(&graph));
    let reads_union = |id: NodeId, side: usize| {
        let Relation::Join(left, right, join) = &graph.nodes[id].relation else { return false };
        let drops_rows = join.kind == JoinKind::Inner || (join.kind == JoinKind::Semi && side == 0);
        let path = union_below(&graph, [*left, *right][side]);
        drops_rows && !varies[id] && path.is_some_and(|path| path.iter().all(|node| readers[*node] == 1))
    };
    if !(0..graph.nodes.len()).any(|id| reads_union(id, 0) || reads_union(id, 1)) {
        return graph;
    }
    let sides = Vec::from_iter((0..graph.nodes.len()).map(|id| (0..2).find(|side| reads_union(id, *side))));
    let (graph, estimates) = estimate_unscoped(graph, &varies);
    let pays = |id: NodeId, side: usize| {
        let inputs = graph.nodes[id].relation.inputs();
        let (own, other) = (estimates[inputs[side]].rows, estimates[inputs[1 - side]].rows);
        other * LEAST_SIZE_RATIO <= own && estimates[id].rows <= own * MOST_KEPT_SHARE
    };
    let sides = Vec::from_iter(sides.iter().enumerate().map(|(id, side)| side.filter(|side| pays(id, *side))));
    rebuild(graph, |graph, old, node| match sides[old] {
        Some(side) => distribute(graph, node, side),
        None => graph.add(node),
    })
}

/// The nodes from this one down to a union, if all but that only pick columns.
fn union_below(graph: &Graph, node: NodeId) -> Option<Vec<NodeId>> {
    let path = Vec::from_iter(std::iter::successors(Some(node), |at| Some(graph.nodes[*at].relation.as_renaming()?.0)));
    matches!(&graph.nodes[*path.last()?].relation, Relation::Union(branches) if branches.len() <= MOST_BRANCHES)
        .then_some(path)
}

fn distribute(graph: &mut Graph, join: Node, side: usize) -> NodeId {
    let mut path = union_below(graph, join.relation.inputs()[side]).expect("those nodes were copied as they were");
    let union = graph.nodes[path.pop().expect("it ends in a union")].clone();
    let mut joined = union.relation.inputs();
    for rows in &mut joined {
        let steps = path.iter().rev().map(|passed| (graph.nodes[*passed].clone(), 0));
        for (mut copy, side) in Vec::from_iter(steps.chain([(join.clone(), side)])) {
            *copy.relation.inputs_mut()[side] = *rows;
            *rows = graph.add(copy);
        }
    }
    graph.add(Node { relation: Relation::Union(joined), ..join })
}
