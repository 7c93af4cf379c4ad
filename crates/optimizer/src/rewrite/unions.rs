//! Makes one union of a chain of them, so that its rows meet in one stage.

use baton_plan::{Graph, NodeId, Relation};

use super::rebuild;

/// Replaces each union that only another union reads by its inputs.
pub(crate) fn flatten_unions(graph: Graph) -> Graph {
    let readers = graph.reader_counts();
    let is_private = |mut node: NodeId| loop {
        match graph.nodes[node].relation.as_renaming() {
            _ if readers[node] > 1 => return false,
            Some((input, _)) => node = input,
            None => return true,
        }
    };
    let private: Vec<Vec<bool>> =
        graph.nodes.iter().map(|node| node.relation.inputs().into_iter().map(is_private).collect()).collect();
    rebuild(graph, |graph, old, mut node| {
        if let Relation::Union(inputs) = &mut node.relation {
            let branches =
                |(&input, &is_private): (&NodeId, &bool)| match &graph.nodes[unrenamed(graph, input)].relation {
                    Relation::Union(nested) if is_private => nested.clone(),
                    _ => vec![input],
                };
            *inputs = inputs.iter().zip(&private[old]).flat_map(branches).collect();
        }
        graph.add(node)
    })
}

/// The node below any projections that change only names.
fn unrenamed(graph: &Graph, mut node: NodeId) -> NodeId {
    while let Some((input, columns)) = graph.nodes[node].relation.as_renaming()
        && columns.into_iter().eq(0..graph.width(input))
    {
        node = input;
    }
    node
}
