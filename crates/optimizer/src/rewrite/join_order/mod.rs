//! Chooses the order of joins by their estimated cost, whatever order the analyst wrote.
//!
//! - `join_graph.rs` takes a tree of joins and filters apart, into tables and the conditions between them.
//! - `cardinality.rs` estimates the rows of each set of those tables, and prices one join.
//! - `search.rs` finds the cheapest tree, which may be bushy.
//! - `emit.rs` writes that tree into the graph.
//!
//! A join that reads anything of the loop is priced once for each iteration, so the search joins fixed tables with
//! each other first. A join whose key may be an error is never moved: see [`Fallibility`].

mod cardinality;
mod emit;
mod join_graph;
mod search;

use baton_plan::{Graph, NodeId};

use self::{cardinality::Model, join_graph::JoinGraph};
use super::{rebuild, scopes::varying_nodes};
use crate::analysis::{Fallibility, estimate_unscoped};

/// A new order must cost no more than this part of the written one.
const MOST_COST_RATIO: f64 = 0.9;

/// A set of a join graph's tables, with a bit for each.
type Tables = u64;

/// An order of joins.
#[derive(Clone)]
enum Tree {
    Table(usize),
    /// The side that probes, and the side that is looked up.
    Join(Box<[Tree; 2]>),
}

impl Tree {
    /// Whether it reads any of the `varying` tables, and how many of its joins do.
    fn joins_in_loop(&self, varying: Tables) -> (bool, usize) {
        match self {
            Self::Table(table) => (varying & 1 << table != 0, 0),
            Self::Join(sides) => {
                let [left, right] = sides.each_ref().map(|side| side.joins_in_loop(varying));
                (left.0 || right.0, left.1 + right.1 + usize::from(left.0 || right.0))
            }
        }
    }
}

fn members(mut tables: Tables) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let first = (tables != 0).then(|| tables.trailing_zeros() as usize);
        tables &= tables.wrapping_sub(1);
        first
    })
}

/// Reorders each tree of joins whose inner nodes have no other reader, if that is clearly cheaper. If it
/// `is_cautious` it believes no price, and only gets rid of cross joins.
pub(crate) fn order_joins(graph: Graph, is_cautious: bool) -> Graph {
    let varies = varying_nodes(&graph);
    let join_graphs = JoinGraph::all(&graph, &varies, &Fallibility::of(&graph.nodes));
    if join_graphs.is_empty() {
        return graph;
    }
    let (graph, estimates) = estimate_unscoped(graph, &varies);
    let mut better = Vec::from_iter(graph.nodes.iter().map(|_| None));
    for (root, joins) in join_graphs {
        let model = Model::new(&joins, &estimates, graph.iterations);
        let ((tree, price), written) = (search::cheapest(&model), model.price_as_written());
        let is_cheaper = !is_cautious && price.cost < written.cost * MOST_COST_RATIO && model.can_judge(&tree);
        if is_cheaper || price.cross_joins < written.cross_joins {
            better[root] = Some((joins, tree));
        }
    }
    let mut moved: Vec<NodeId> = Vec::new();
    rebuild(graph, |graph, old, node| {
        moved.push(match &better[old] {
            Some((joins, tree)) => emit::emit(graph, joins, tree, &moved, node),
            None => graph.add(node),
        });
        moved[old]
    })
}
