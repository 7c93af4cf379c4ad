//! The columns of a carried table that its `update` only passes on.

use baton_plan::{Graph, NodeId, Relation};

/// Whether each value that is written to this column has been read from it, as where an update selects the table's own rows.
pub(crate) fn is_kept(graph: &Graph, carried: usize, column: usize) -> bool {
    let Some(update) = graph.carried[carried].update else { return true };
    let mut origin = (update, column);
    while let Some(earlier) = copied_from(graph, origin) {
        origin = earlier;
    }
    matches!(graph.nodes[origin.0].relation, Relation::Carried(table) if (table, origin.1) == (carried, column))
}

fn copied_from(graph: &Graph, (node, column): (NodeId, usize)) -> Option<(NodeId, usize)> {
    match (&graph.nodes[node].relation, &graph.makers(node, column)[..]) {
        (Relation::Aggregate(_, aggregation), _) if column >= aggregation.keys.len() => None,
        (Relation::Window(input, _), _) if column >= graph.width(*input) => None,
        (_, [(input, value)]) => Some((*input, value.as_column()?)),
        _ => None,
    }
}
