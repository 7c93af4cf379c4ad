//! Rewrites of the graph. Each gives a graph with the same answer.
//!
//! A rewrite may make an expression fail for a row that it need not have seen. That costs the run a second plan, and
//! never changes its outcome. [`errors`] says what a rewrite must preserve.

mod builder;
mod cheap_tests;
mod constant_keys;
mod descent;
mod distinct;
mod errors;
mod gates;
mod hoist;
mod join_keys;
mod merge;
mod names;
mod partition_totals;
mod pushdown;
mod range_buckets;
mod rule_columns;
mod scopes;
mod thresholds;
mod tie_breakers;
mod top_k_pushdown;
mod unions;

use baton_plan::{Graph, Node, NodeId};

pub(crate) use range_buckets::cut_into_range_buckets;
pub(crate) use scopes::Scoped;
pub(crate) use top_k_pushdown::{has_top_k_pushdown, push_down_top_k};

/// Applies every rewrite, and decides how often each node runs.
pub(crate) fn rewrite(graph: &Graph, all_rule_columns: bool, tracks_errors: bool) -> Scoped {
    let mut graph = merge::merge_equal_nodes(graph.clone());
    if !all_rule_columns {
        rule_columns::prune_rule_columns(&mut graph);
        tie_breakers::prune_tie_breakers(&mut graph);
    }
    names::pass_names_back(&mut graph);
    let graph = if tracks_errors { errors::track_errors(graph) } else { graph };
    let graph = partition_totals::join_partition_totals(graph);
    let graph = constant_keys::lift_constant_keys(graph);
    let graph = unions::flatten_unions(graph);
    let graph = gates::close_gates_early(graph);
    let graph = pushdown::push_down(graph);
    let mut graph = hoist::hoist_fixed_parts(graph);
    cheap_tests::test_cheap_parts_first(&mut graph);
    let graph = join_keys::compute_varying_keys(graph);
    let graph = distinct::split_distinct_aggregates(graph);
    scopes::assign_scopes(merge::merge_equal_nodes(graph))
}

/// Builds the graph anew, node by node, and drops what is then unread.
///
/// `replace` gets the graph so far, a node's old position, and the node, which already reads the new graph. It adds
/// whatever takes the node's place, and gives the position of that.
fn rebuild(graph: Graph, replace: impl FnMut(&mut Graph, NodeId, Node) -> NodeId) -> Graph {
    drop_unread(replace_nodes(graph, replace))
}

/// Likewise. What takes a node's place has its scope.
fn rebuild_scoped(scoped: Scoped, mut replace: impl FnMut(&mut Graph, NodeId, Node) -> NodeId) -> Scoped {
    let mut scopes = Vec::new();
    let graph = replace_nodes(scoped.graph, |graph, old, node| {
        let new = replace(graph, old, node);
        scopes.resize(graph.nodes.len(), scoped.scopes[old]);
        new
    });
    let scopes = scopes.into_iter().zip(read_nodes(&graph)).filter_map(|(scope, is_read)| is_read.then_some(scope));
    Scoped { scopes: scopes.collect(), graph: drop_unread(graph) }
}

fn replace_nodes(mut graph: Graph, mut replace: impl FnMut(&mut Graph, NodeId, Node) -> NodeId) -> Graph {
    let mut moved = Vec::new();
    for (old, mut node) in std::mem::take(&mut graph.nodes).into_iter().enumerate() {
        node.relation.inputs_mut().into_iter().for_each(|input| *input = moved[*input]);
        moved.push(replace(&mut graph, old, node));
    }
    graph.roots_mut().into_iter().for_each(|root| *root = moved[*root]);
    graph
}

fn read_nodes(graph: &Graph) -> Vec<bool> {
    let mut is_read = vec![false; graph.nodes.len()];
    graph.roots().into_iter().for_each(|root| is_read[root] = true);
    for (id, node) in graph.nodes.iter().enumerate().rev() {
        if is_read[id] {
            node.relation.inputs().into_iter().for_each(|input| is_read[input] = true);
        }
    }
    is_read
}

fn drop_unread(mut graph: Graph) -> Graph {
    let (is_read, mut moved) = (read_nodes(&graph), Vec::new());
    for (mut node, is_read) in std::mem::take(&mut graph.nodes).into_iter().zip(is_read) {
        moved.push(graph.nodes.len());
        if is_read {
            node.relation.inputs_mut().into_iter().for_each(|input| *input = moved[*input]);
            graph.nodes.push(node);
        }
    }
    graph.roots_mut().into_iter().for_each(|root| *root = moved[*root]);
    graph
}
