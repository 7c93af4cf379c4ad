//! Searches a text as its rows are read, and not after their joins.
//!
//! What is found in a text, such as whether `notes LIKE '%police%'`, is far smaller than the text. Computed below a join,
//! it is all that has to cross the network, wait for the other side, or be copied for each match.

use arrow::datatypes::DataType;
use baton_plan::{Expr, Graph, NodeId, Relation, columns_of};

use super::{
    hoist::{Goal, move_parts},
    scopes::varying_nodes,
};

/// Moves such parts, among the nodes that run once, to below the joins that their text comes through.
pub(crate) fn search_text_early(graph: Graph) -> Graph {
    let is_passed = |node: NodeId| matches!(graph.nodes[node].relation, Relation::Project(..) | Relation::Join(..));
    let is_reader = |(node, varies): (NodeId, bool)| match graph.nodes[node].relation {
        Relation::Project(input, _) => !varies && follows_join(&graph, input),
        _ => false,
    };
    let goal = Goal {
        is_target: (0..graph.nodes.len()).map(|node| !is_passed(node)).collect(),
        is_reader: varying_nodes(&graph).into_iter().enumerate().map(is_reader).collect(),
        is_wanted: summarises_text,
        split: None,
        may_fail: false,
    };
    move_parts(graph, goal)
}

fn follows_join(graph: &Graph, mut node: NodeId) -> bool {
    while let Relation::Project(input, _) = graph.nodes[node].relation {
        node = input;
    }
    matches!(graph.nodes[node].relation, Relation::Join(..))
}

/// It will be computed for rows that a join drops too, so it must not be able to fail.
fn summarises_text(expr: &Expr) -> bool {
    (expr.data_type == DataType::Boolean || expr.data_type.is_numeric())
        && columns_of([expr]).len() == 1
        && expr.any(&|part| part.as_column().is_some() && part.data_type == DataType::Utf8)
        && !expr.can_fail()
}
